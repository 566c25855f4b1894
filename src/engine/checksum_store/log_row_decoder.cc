#include "engine/checksum_store/log_row_decoder.h"

#include <algorithm>
#include <utility>

#include "engine/checksum/replicated_row.h"

namespace ecvol {
namespace {

bool try_decode_blocks(Array& array, RowBlocks blocks, RowRead& row) {
  const Layout& layout = array.context.layout;
  RowChecksums checksums;
  array.checksums.find_checksums(row.row, layout.get_all_members(), {}, checksums);
  if (checksums.check != RowCheck::kWriteVersion) return false;
  RowEvidence evidence{.row = row.row};
  for (const uint32_t position : layout.get_all_members()) {
    if (!blocks[position]) continue;
    evidence.available.insert(position);
    evidence.blocks[position] = blocks[position].data();
  }
  const auto drop_corrupt_blocks = [&] {
    evidence.available = evidence.available - find_corrupt_blocks(layout, checksums, evidence, evidence.available);
  };
  // Another disk may have a later term than the one that the members have given.
  const uint32_t known_term = std::exchange(checksums.write_version.term, 0);
  drop_corrupt_blocks();
  checksums.write_version.term = known_term;
  for (const uint32_t position : layout.get_data_positions() & evidence.available)
    checksums.write_version = std::max(checksums.write_version, read_write_version(blocks[position].data()));
  drop_corrupt_blocks();
  CodewordBuffers outputs;
  RowBlocks decoded(layout.get_member_count());
  for (const uint32_t position : layout.get_all_members())
    outputs[position] = (decoded[position] = Block::allocate()).data();
  if (evidence.available.get_count() < layout.data_count ||
      !solve_row(layout, array.context.code, checksums, evidence, outputs))
    return false;
  for (const uint32_t position : layout.get_data_positions())
    row.blocks[position] = evidence.available.contains(position) ? blocks[position] : decoded[position];
  row.present = layout.get_data_positions();
  return true;
}

}  // namespace

Task<bool> try_decode_with_other_disks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                       RowRead& row) {
  const Layout& layout = array.context.layout;
  const BitMask valid_members =
      (array.sessions.get_connected_members() & layout.get_all_members()) - array.validity.get_invalid_members(row.row);
  const std::vector<uint64_t> rows(1, row.row);
  RowBlocks blocks(layout.get_member_count());
  for (const uint32_t member : layout.get_all_members() - valid_members) {
    Block& block = blocks[layout.get_position(row.row, member)];
    std::vector<uint32_t> slots = array.validity.list_alternate_slots(member);
    slots.insert(slots.begin(), layout.get_incoming_slot());
    for (const uint32_t slot : slots) {
      if (!block) block = (co_await read_other_disk_blocks(array, channels, read_alternate, member, slot, rows))[0];
    }
  }
  if (std::ranges::all_of(blocks, [](const Block& block) { return !block; })) co_return false;
  for (const uint32_t member : valid_members) {
    const SessionId session_id = array.sessions.get_session_id(member);
    if (session_id == kNoSession || !array.validity.is_block_valid(member, row.row)) continue;
    blocks[layout.get_position(row.row, member)] =
        co_await read_slot_block(channels, member, session_id, layout.get_row_offset(row.row));
  }
  co_return try_decode_blocks(array, std::move(blocks), row);
}

}  // namespace ecvol
