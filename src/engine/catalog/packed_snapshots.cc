#include "engine/catalog/packed_snapshots.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "base/archive.h"

namespace ecvol {
namespace {

constexpr uint8_t kStateMask = 7;
constexpr uint8_t kNumberedNameFlag = 8;
constexpr uint8_t kOriginFlag = 16;
constexpr uint8_t kGroupFlag = 32;
constexpr uint8_t kOtherFieldsFlag = 64;
constexpr uint8_t kWasteFlag = 128;
constexpr size_t kMaxNameDigitCount = 18;

uint64_t encode_difference(uint64_t value, uint64_t base) {
  const uint64_t difference = value - base;
  return difference << 1 ^ -(difference >> 63);
}

uint64_t apply_difference(uint64_t base, uint64_t code) {
  return base + (code >> 1 ^ -(code & 1));
}

// The last digits of `name`, as one decimal number.
uint64_t read_name_number(const std::string& name) {
  uint64_t number = 0;
  uint64_t factor = 1;
  for (const char digit :
       name | std::views::reverse | std::views::filter(absl::ascii_isdigit) | std::views::take(kMaxNameDigitCount))
    number += (digit - '0') * std::exchange(factor, factor * 10);
  return number;
}

std::string replace_name_number(std::string name, uint64_t number) {
  size_t count = 0;
  for (char& character : name | std::views::reverse) {
    if (absl::ascii_isdigit(character) && count++ < kMaxNameDigitCount)
      character = static_cast<char>('0' + std::exchange(number, number / 10) % 10);
  }
  return name;
}

auto tie_other_fields(auto& entry) {
  return std::tie(entry.block_count, entry.creator, entry.group_size);
}

}  // namespace

std::vector<uint8_t> pack_snapshots(const std::vector<SnapshotEntry>& entries) {
  const SnapshotEntry none;
  const SnapshotEntry* base = &none;
  uint32_t last_id = 0;
  Encoder encoder;
  for (const SnapshotEntry& entry : entries) {
    encoder(entry.id - std::exchange(last_id, entry.id));
    if (entry.state == SnapshotState::kHidden) {
      encoder(entry.state, entry.merge_start_extent_count, entry.wasted_extent_count);
      continue;
    }
    const uint64_t number = read_name_number(entry.name);
    const bool is_numbered = replace_name_number(base->name, number) == entry.name;
    const bool has_other_fields = tie_other_fields(entry) != tie_other_fields(*base);
    encoder(static_cast<uint8_t>(static_cast<uint8_t>(entry.state) | (is_numbered ? kNumberedNameFlag : 0) |
                                 (entry.origin != 0 ? kOriginFlag : 0) | (entry.group_id != 0 ? kGroupFlag : 0) |
                                 (has_other_fields ? kOtherFieldsFlag : 0) |
                                 (entry.wasted_extent_count != 0 ? kWasteFlag : 0)));
    is_numbered ? encoder(encode_difference(number, read_name_number(base->name))) : encoder(entry.name);
    encoder(entry.random_value, encode_difference(entry.unix_seconds, base->unix_seconds));
    if (entry.origin != 0) encoder(entry.origin);
    if (entry.group_id != 0) encoder(entry.id - entry.group_id);
    if (has_other_fields) encoder(entry.block_count, entry.creator, entry.group_size);
    if (entry.wasted_extent_count != 0) encoder(entry.wasted_extent_count);
    base = &entry;
  }
  return std::move(encoder.get_bytes());
}

std::optional<std::vector<SnapshotEntry>> unpack_snapshots(Bytes bytes) {
  std::vector<SnapshotEntry> entries;
  SnapshotEntry base;
  Decoder decoder(bytes);
  for (uint32_t last_id = 0; decoder.is_ok() && !decoder.is_at_end();) {
    SnapshotEntry& entry = entries.emplace_back();
    uint8_t flags = 0;
    decoder(entry.id, flags);
    last_id = entry.id += last_id;
    entry.state = static_cast<SnapshotState>(flags & kStateMask);
    if (entry.state == SnapshotState::kHidden) {
      decoder(entry.merge_start_extent_count, entry.wasted_extent_count);
      continue;
    }
    uint64_t code = 0;
    if ((flags & kNumberedNameFlag) != 0) {
      decoder(code);
      entry.name = replace_name_number(base.name, apply_difference(read_name_number(base.name), code));
    } else {
      decoder(entry.name);
    }
    decoder(entry.random_value, code);
    entry.unix_seconds = apply_difference(base.unix_seconds, code);
    if ((flags & kOriginFlag) != 0) decoder(entry.origin);
    if ((flags & kGroupFlag) != 0) {
      decoder(entry.group_id);
      entry.group_id = entry.id - entry.group_id;
    }
    tie_other_fields(entry) = tie_other_fields(base);
    if ((flags & kOtherFieldsFlag) != 0) decoder(entry.block_count, entry.creator, entry.group_size);
    if ((flags & kWasteFlag) != 0) decoder(entry.wasted_extent_count);
    base = entry;
  }
  return decoder.is_ok() ? std::optional(std::move(entries)) : std::nullopt;
}

size_t get_encoded_size(const SnapshotList& list) {
  return list.is_packed ? pack_snapshots(list.entries).size() : encode_value(list).size();
}

}  // namespace ecvol
