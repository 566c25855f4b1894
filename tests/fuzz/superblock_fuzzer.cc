// Feeds superblocks to the parser, and uses those that it accepts as a standby and `ecvol examine` do. The first byte
// selects the valid encoding that the rest modifies, and whether the checksum is computed afterwards.
#include "engine/controller/status_report.h"
#include "engine/takeover/takeover.h"
#include "fuzz/fuzz_input.h"
#include "unit/format/example_set.h"

namespace ecvol {
namespace {

std::vector<uint8_t> build_slot(uint8_t mode, Bytes difference) {
  static const Superblock member = make_superblock(make_layout(2, 1));
  static const Superblock claimed{.layout = member.layout};
  static const Superblock largest = make_superblock(make_layout(28, 4, 30'720'000'000'000));
  switch (mode % 5) {
    case 0:
      return make_slot(apply_difference(encode_value(member), difference));
    case 1:
      return make_slot(apply_difference(encode_value(claimed), difference));
    case 2:
      return make_slot(apply_difference(encode_value(largest), difference));
    case 3:
      return make_slot(difference);
    default:
      return apply_difference(make_slot(encode_value(member)), difference);
  }
}

void check_layout(const Layout& layout) {
  ECVOL_CHECK(layout.get_segment_offset(layout.segment_count) <= layout.get_row_offset(0));
  ECVOL_CHECK((layout.get_required_disk_size() - layout.get_row_offset(0)) / kBlockSize == layout.get_row_count());
  ECVOL_CHECK(layout.get_capacity() / layout.get_extent_size() ==
              layout.extent_count - layout.get_first_volume_extent());
  const uint64_t last_address = layout.get_block_count() - 1;
  ECVOL_CHECK(layout.locate_block(last_address).row == layout.get_row_count() - 1);
  ECVOL_CHECK(layout.get_address(layout.locate_block(last_address)) == last_address);
}

void use_superblock(Superblock superblock) {
  const Layout& layout = superblock.layout;
  Checkpoint& checkpoint = superblock.checkpoint;
  check_layout(layout);
  ECVOL_CHECK(checkpoint.slots.size() <= layout.get_slot_count());
  ECVOL_CHECK(TimePoint(24h) + Duration(checkpoint.lease_nanoseconds) >= TimePoint(24h));
  ECVOL_CHECK(
      assemble_set({{"first", &superblock}, {"second", nullptr}, {"third", &superblock}}).disk_by_member.size() <= 1);
  describe_checkpoint(superblock.set_uuid, layout, superblock.has_checkpoint() ? checkpoint : Checkpoint{},
                      layout.get_all_members());
  // A controller may find each disk at another address, and the superblock must still fit its slot.
  for (MemberRecord& record : checkpoint.slots)
    record.address.resize(record.role == SlotRole::kPrimary ? kMaxAddressLength : 0);
  const Result<Superblock> decoded = decode_slots(encode_superblock(superblock).get_bytes());
  ECVOL_CHECK(decoded.ok() && encode_value(*decoded) == encode_value(superblock));
}

}  // namespace
}  // namespace ecvol

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0 || size > ecvol::kSuperblockSlotSize) return -1;
  const auto superblock = ecvol::decode_slots(ecvol::build_slot(data[0], {data + 1, size - 1}));
  if (superblock.ok()) ecvol::use_superblock(*superblock);
  return 0;
}
