#include "engine/format/superblock.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/archive.h"
#include "engine/format/positional_superblock.h"

namespace ecvol {
namespace {

constexpr std::array<char, 8> kMagic = {'E', 'C', 'V', 'O', 'L', 'S', 'E', 'T'};
// Adding it to a time cannot overflow.
constexpr uint64_t kMaxLeaseNanoseconds = uint64_t{1} << 60;

// Every format version starts with these fields.
struct SlotHeader {
  std::array<char, 8> magic;
  uint32_t crc;  // Of the following header fields and the body.
  uint32_t body_length;
  uint32_t format_version;
  uint32_t feature_flags;
};
static_assert(sizeof(SlotHeader) == 24);

uint32_t compute_slot_crc(Bytes slot, uint32_t body_length) {
  return compute_crc32c(slot.first(sizeof(SlotHeader) + body_length).subspan(offsetof(SlotHeader, body_length)));
}

// These limits keep a superblock within its slot.
bool are_addresses_valid(const Checkpoint& checkpoint) {
  const auto is_valid = [](const std::string& address) { return address.size() <= kMaxAddressLength; };
  return std::ranges::all_of(checkpoint.slots, is_valid, &MemberRecord::address) &&
         checkpoint.spare_addresses.size() <= kMaxSpareCount &&
         std::ranges::all_of(checkpoint.spare_addresses, is_valid);
}

bool are_slots_valid(const Checkpoint& checkpoint, const Layout& layout) {
  std::vector<uint8_t> log_indexes(checkpoint.log_indexes.empty() ? 0 : layout.get_log_index_count());
  std::iota(log_indexes.begin(), log_indexes.end(), 0);
  const auto is_valid = [&](const MemberRecord& record) {
    const bool is_mirror = record.role == SlotRole::kCopyTarget || record.role == SlotRole::kFormer;
    return record.role <= SlotRole::kVacant && record.mirrored_member < layout.get_member_count() &&
           record.cursor <= layout.get_row_count() && (!is_mirror || record.is_out_of_sync);
  };
  return std::ranges::is_permutation(checkpoint.log_indexes, log_indexes) &&
         checkpoint.slots.size() <= layout.get_slot_count() && std::ranges::all_of(checkpoint.slots, is_valid) &&
         checkpoint.list_slots(SlotRole::kPrimary) == layout.get_all_members();
}

bool are_switches_valid(const Checkpoint& checkpoint, const Layout& layout) {
  return checkpoint.pending_switches.size() <= 1 &&
         std::ranges::all_of(checkpoint.pending_switches, [&](const SwitchRecord& entry) {
           return entry.member < layout.get_member_count() && entry.outgoing_disk.address.size() <= kMaxAddressLength;
         });
}

bool are_previous_disks_valid(const Checkpoint& checkpoint, const Layout& layout) {
  return checkpoint.previous_disks.size() <= kMaxPreviousDiskCount &&
         std::ranges::all_of(checkpoint.previous_disks, [&](const PreviousDiskRecord& entry) {
           return entry.member < layout.get_member_count() && entry.disk.address.size() <= kMaxAddressLength;
         });
}

bool is_checkpoint_valid(const Checkpoint& checkpoint, const Layout& layout) {
  if (checkpoint.id == CheckpointId{})
    return checkpoint.lease_nanoseconds <= kMaxLeaseNanoseconds &&
           encode_value(checkpoint) == encode_value(Checkpoint{.lease_nanoseconds = checkpoint.lease_nanoseconds});
  const size_t lane_count = checkpoint.journals.size() / 2;
  return are_slots_valid(checkpoint, layout) && checkpoint.journals.size() % 2 == 0 && lane_count >= 2 &&
         lane_count <= layout.get_max_lane_count() && checkpoint.state_log_length <= layout.get_state_log_size() &&
         checkpoint.state_log_snapshot_length <= checkpoint.state_log_length &&
         checkpoint.scrub.cursor <= layout.get_row_count() && checkpoint.lease_nanoseconds <= kMaxLeaseNanoseconds &&
         are_addresses_valid(checkpoint) && are_switches_valid(checkpoint, layout) &&
         are_previous_disks_valid(checkpoint, layout) && checkpoint.checksums.is_valid(layout) &&
         (checkpoint.hash_secret.empty() || checkpoint.hash_secret.size() == kHashSecretSize);
}

// No invariant depends on these fields.
void remove_descriptions(Superblock& superblock) {
  Checkpoint& checkpoint = superblock.checkpoint;
  const auto remove_description = [](MemberRecord& record) {
    record.model = record.drive_slot = record.server = record.rack = "";
    record.defective_rows.clear();
  };
  std::ranges::for_each(checkpoint.slots, remove_description);
  std::ranges::for_each(checkpoint.pending_switches, remove_description, &SwitchRecord::outgoing_disk);
  checkpoint.former_drives.clear();
  checkpoint.spare_drives.clear();
}

void remove_optional_fields(Superblock& superblock) {
  for (MemberRecord& record : superblock.checkpoint.slots) record.serial_number = "";
  for (MemberRecord& record : superblock.checkpoint.slots) {
    if (record.role != SlotRole::kPrimary) record.address.clear();
  }
  for (SwitchRecord& entry : superblock.checkpoint.pending_switches)
    entry.outgoing_disk = {.disk_uuid = entry.outgoing_disk.disk_uuid, .confirmed = entry.outgoing_disk.confirmed};
  Lineage& lineage = superblock.checkpoint.lineage;
  if (!lineage.terms.empty()) lineage.terms = {lineage.terms.back()};
  lineage.former_locations.clear();
  superblock.checkpoint.checksums.log_terms.clear();
}

std::vector<uint8_t> encode_body(const Superblock& superblock) {
  constexpr size_t kMaxBodySize = kSuperblockSlotSize - sizeof(SlotHeader);
  std::vector<uint8_t> body = encode_value(superblock);
  if (body.size() <= kMaxBodySize) return body;
  Superblock reduced = superblock;
  remove_descriptions(reduced);
  if (encode_value(reduced).size() > kMaxBodySize) reduced.checkpoint.previous_disks.clear();
  if (encode_value(reduced).size() > kMaxBodySize) remove_optional_fields(reduced);
  return encode_value(reduced);
}

std::string describe_feature_flags(uint32_t flags) {
  std::string text = fmt::format("{:#x}", flags);
  for (size_t bit = 0; bit < kFeatureNames.size(); ++bit) {
    if ((flags >> bit & 1) != 0) text += fmt::format(" ({})", kFeatureNames[bit]);
  }
  return text;
}

Result<Superblock> decode_slot(Bytes slot) {
  SlotHeader header;
  std::memcpy(&header, slot.data(), sizeof(header));
  if (header.magic != kMagic || header.body_length > slot.size() - sizeof(header) ||
      header.crc != compute_slot_crc(slot, header.body_length)) {
    return make_error(ErrorCode::kNotFound, "no valid superblock");
  }
  if (header.format_version == 0 || header.format_version > kFormatVersion) {
    return make_error(ErrorCode::kUnimplemented, "format version {} is unknown; this release reads versions 1 to {}",
                      header.format_version, kFormatVersion);
  }
  if ((header.feature_flags & kIncompatibleFeatureMask & ~kSupportedFeatureMask) != 0) {
    return make_error(ErrorCode::kUnimplemented, "feature flags {} are not supported by this release",
                      describe_feature_flags(header.feature_flags & ~kSupportedFeatureMask));
  }
  Superblock superblock{.stored_format_version = header.format_version};
  Decoder decoder(slot.subspan(sizeof(header), header.body_length), header.format_version);
  bool are_mirrors_valid = true;
  if (header.format_version <= kLastPositionalVersion) {
    are_mirrors_valid = decode_positional_superblock(decoder, superblock);
  } else {
    decoder(superblock);
  }
  if (const std::optional<uint32_t> tag = decoder.get_unknown_tag()) {
    return make_error(ErrorCode::kUnimplemented, "the required superblock field with tag {} is unknown to this release",
                      *tag);
  }
  if (!decoder.is_ok() || !are_mirrors_valid || !superblock.layout.is_valid() ||
      !is_checkpoint_valid(superblock.checkpoint, superblock.layout)) {
    return make_error(ErrorCode::kNotFound, "the superblock of format version {} has a field out of range",
                      header.format_version);
  }
  if (header.format_version <= kLastPositionalVersion) derive_missing_fields(superblock);
  superblock.checkpoint.feature_flags = header.feature_flags & kSupportedFeatureMask;
  return superblock;
}

Result<Superblock> select_newer_slot(const Result<Superblock>& first, const Result<Superblock>& second) {
  if (absl::IsUnimplemented(first.status())) return first;
  if (absl::IsUnimplemented(second.status())) return second;
  return second.ok() && (!first.ok() || second->write_count > first->write_count) ? second : first;
}

Result<Superblock> decode_own_pair(Bytes pair, bool is_backup) {
  const Result<Superblock> first = decode_slot(pair.first(kSuperblockSlotSize));
  const Result<Superblock> second = decode_slot(pair.last(kSuperblockSlotSize));
  for (const Result<Superblock>* slot : {&first, &second}) {
    if (slot->ok() && (*slot)->stored_format_version >= 4 && (*slot)->is_backup_copy != is_backup)
      return make_error(ErrorCode::kNotFound,
                        "it starts with the backup superblock of a disk that starts 1 MiB earlier");
  }
  Result<Superblock> newer = select_newer_slot(first, second);
  if (newer.ok()) newer->is_backup_copy = false;
  return newer;
}

}  // namespace

Uuid Uuid::generate() {
  Executor& executor = Executor::get_current();
  // Version 4, variant 1.
  return {(executor.get_random() & ~uint64_t{0xf000}) | 0x4000, executor.get_random() >> 2 | uint64_t{1} << 63};
}

std::string Uuid::to_string() const {
  return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", high >> 32, (high >> 16) & 0xffff, high & 0xffff, low >> 48,
                     low & 0xffff'ffff'ffff);
}

Bytes Checkpoint::ensure_hash_secret() {
  if (hash_secret.empty()) {
    hash_secret.resize(kHashSecretSize);
    Executor::get_current().fill_secret(hash_secret);
  }
  return hash_secret;
}

BitMask Checkpoint::list_slots(SlotRole role, std::optional<uint32_t> member) const {
  BitMask found;
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot].role == role && (!member || get_member(slot) == *member)) found.insert(slot);
  }
  return found;
}

std::optional<uint32_t> Checkpoint::find_copy_target(uint32_t member) const {
  const BitMask targets = list_slots(SlotRole::kCopyTarget, member);
  return targets.is_empty() ? std::nullopt : std::optional(*targets.begin());
}

std::optional<uint32_t> Checkpoint::find_slot(const Uuid& disk_uuid) const {
  const auto found = std::ranges::find(slots, disk_uuid, &MemberRecord::disk_uuid);
  if (found == slots.end() || found->role == SlotRole::kVacant) return std::nullopt;
  return found - slots.begin();
}

const MemberRecord* Checkpoint::find_former_disk(const Uuid& disk_uuid) const {
  if (const std::optional<uint32_t> slot = find_slot(disk_uuid))
    return slots[*slot].role == SlotRole::kFormer ? &slots[*slot] : nullptr;
  for (const SwitchRecord& entry : pending_switches) {
    if (entry.outgoing_disk.disk_uuid == disk_uuid) return &entry.outgoing_disk;
  }
  return nullptr;
}

void Checkpoint::exchange_roles(uint32_t slot, SlotRole outgoing_role, uint64_t row_count) {
  MemberRecord& mirror = slots.at(slot);
  ECVOL_CHECK(mirror.role == SlotRole::kCopyTarget || mirror.role == SlotRole::kFormer, slot);
  ECVOL_CHECK(outgoing_role == SlotRole::kCopyTarget || outgoing_role == SlotRole::kFormer, slot);
  const uint32_t member = mirror.mirrored_member;
  MemberRecord& primary = slots[member];
  std::swap(primary, mirror);
  primary.role = SlotRole::kPrimary;
  primary.mirrored_member = 0;
  // These describe the member, and stay in its slot.
  primary.is_out_of_sync = std::exchange(mirror.is_out_of_sync, true);
  primary.has_lost_fragments = std::exchange(mirror.has_lost_fragments, false);
  primary.is_rebuilding = primary.cursor < row_count;
  mirror.is_rebuilding = true;
  primary.is_copy_declined = primary.has_abandoned_copy = false;
  mirror.role = outgoing_role;
  mirror.mirrored_member = member;
}

void Checkpoint::vacate_slot(uint32_t slot) {
  ECVOL_CHECK(slots.at(slot).role != SlotRole::kPrimary, slot);
  slots[slot] = {.role = SlotRole::kVacant};
  while (slots.back().role == SlotRole::kVacant) slots.pop_back();
}

void Checkpoint::move_slot(uint32_t slot, const std::string& address) {
  // A former disk may share its address with its replacement.
  const auto previous = std::ranges::find_if(
      slots, [&](const MemberRecord& record) { return record.has_active_role() && record.address == address; });
  if (previous != slots.end()) return std::swap(previous->address, slots[slot].address);
  const std::string vacated_address = slots[slot].address;
  for (const uint32_t former_slot : list_slots(SlotRole::kFormer)) {
    if (slots[former_slot].address == address) slots[former_slot].address = vacated_address;
  }
  slots[slot].address = address;
  for (PreviousDiskRecord& entry : previous_disks) {
    if (entry.disk.address == address) entry.disk.address = vacated_address;
  }
  if (std::ranges::count(spare_addresses, address) != 0) exchange_spare_addresses(address, vacated_address);
  std::erase(spare_addresses, "");
}

void Checkpoint::exchange_spare_addresses(const std::string& first, const std::string& second) {
  const auto exchange_address = [&](std::string& address) {
    if (address == first || address == second) address = address == first ? second : first;
  };
  std::ranges::for_each(spare_addresses, exchange_address);
  std::ranges::for_each(spare_drives, exchange_address, &DriveRecord::address);
}

AlignedBuffer encode_superblock(const Superblock& superblock) {
  const std::vector<uint8_t> body = encode_body(superblock);
  AlignedBuffer slot(round_up(sizeof(SlotHeader) + body.size(), kBlockSize));
  ECVOL_CHECK(slot.size() <= kSuperblockSlotSize, body.size());
  std::ranges::fill(slot.get_bytes(), 0);
  SlotHeader header{kMagic, 0, static_cast<uint32_t>(body.size()), kFormatVersion, superblock.checkpoint.feature_flags};
  std::memcpy(slot.data(), &header, sizeof(header));
  std::ranges::copy(body, slot.data() + sizeof(header));
  header.crc = compute_slot_crc(slot.get_bytes(), header.body_length);
  std::memcpy(slot.data(), &header, sizeof(header));
  return slot;
}

AlignedBuffer encode_backup_superblock(Superblock superblock) {
  superblock.is_backup_copy = true;
  return encode_superblock(superblock);
}

uint64_t get_used_slot_size(Bytes slot) {
  SlotHeader header;
  std::memcpy(&header, slot.data(), sizeof(header));
  const uint64_t size = round_up(sizeof(header) + header.body_length, kBlockSize);
  return header.magic == kMagic && size <= kSuperblockSlotSize ? size : kBlockSize;
}

Result<Superblock> decode_superblock_slots(Bytes bytes) {
  return select_newer_slot(decode_slot(bytes.first(kSuperblockSlotSize)),
                           decode_slot(bytes.subspan(kSuperblockSlotSize, kSuperblockSlotSize)));
}

Result<Superblock> decode_superblock_copies(Bytes primary, Bytes backup) {
  Result<Superblock> first = decode_own_pair(primary, /*is_backup=*/false);
  if (absl::IsUnimplemented(first.status())) return first;
  Result<Superblock> second = decode_own_pair(backup, /*is_backup=*/true);
  if (!first.ok() && absl::IsUnimplemented(second.status())) return second;
  if (!second.ok() || !second->has_backup) return first;
  // A backup with another UUID is left from the disk's previous use.
  return !first.ok() || (second->disk_uuid == first->disk_uuid && second->write_count > first->write_count) ? second
                                                                                                            : first;
}

bool may_be_of_nested_disk(const Superblock& superblock, Bytes primary) {
  return superblock.stored_format_version < 4 && !decode_superblock_slots(primary).ok();
}

bool is_other_slot_valid(const Superblock& newest, Bytes primary, Bytes backup) {
  const auto is_valid = [&](Bytes pair) {
    return decode_slot(pair.subspan(kSuperblockSlotSize - newest.get_slot_offset(), kSuperblockSlotSize)).ok();
  };
  return is_valid(primary) || (newest.has_backup && is_valid(backup));
}

uint32_t count_corrupt_slots(const Superblock& newest, Bytes primary, Bytes backup) {
  const auto count_in_pair = [&](Bytes pair) -> uint32_t {
    const uint32_t count = (decode_slot(pair.first(kSuperblockSlotSize)).ok() ? 0 : 1) +
                           (decode_slot(pair.last(kSuperblockSlotSize)).ok() ? 0 : 1);
    // A crash can tear one slot of each pair.
    const bool is_stopped = newest.checkpoint.is_stopped && newest.promised_term == newest.checkpoint.id.term;
    return count == 2 || is_stopped ? count : 0;
  };
  return count_in_pair(primary) + (newest.has_backup ? count_in_pair(backup) : 0);
}

}  // namespace ecvol
