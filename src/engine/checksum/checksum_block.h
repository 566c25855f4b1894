// The bytes of the checksum table and its log, and the check of one block. docs/format.md specifies them.
#pragma once

#include <array>
#include <compare>
#include <vector>

#include "engine/format/checksum_geometry.h"
#include "engine/format/keyed_hash.h"

namespace ecvol {

// Identifies one writing of a log row or of a region's copy, so that a lost write is found. It starts with the term,
// because a controller that crashed may have used the same serial for other content.
struct WriteVersion {
  uint32_t term = 0;
  uint64_t serial = 0;  // A log row's sequence. For a region, its lowest bit is the copy.

  // A region with an empty write version has never been written, and its entries are zero.
  bool is_empty() const { return term == 0; }
  uint32_t get_copy() const { return serial % 2; }
  auto operator<=>(const WriteVersion&) const = default;
};

// A change of the table. Of several that concern one entry, the last one in the log counts.
class LogRecord {
 public:
  enum class Kind : uint8_t { kPadding, kEntry, kClearedRows, kRegionWriteVersion };

  LogRecord() = default;
  static LogRecord make_entry(BlockLocation location, uint32_t entry) {
    return {Kind::kEntry, location.row * kMaxMemberCount + location.position, entry};
  }
  // The rows are in one region.
  static LogRecord make_cleared_rows(RowRange rows) {
    return {Kind::kClearedRows, rows.begin, static_cast<uint32_t>(rows.get_count())};
  }
  static LogRecord make_region_write_version(uint64_t region, WriteVersion write_version) {
    return {Kind::kRegionWriteVersion, region << 32 | write_version.serial, write_version.term};
  }
  // Follows the record of its region, for a row that has another write version. It has the same kind.
  static LogRecord make_row_write_version(uint64_t region, uint8_t row_index, WriteVersion write_version) {
    return make_region_write_version(kRowFlag | region << 8 | row_index, write_version);
  }
  // The regions from this one on do not fit such a record.
  static constexpr uint64_t kRowRegionLimit = 1 << 21;
  // Ends each data block of a log row whose data blocks all have the same records.
  static LogRecord make_replica_mark() { return {Kind::kPadding, 0, 1}; }

  bool operator==(const LogRecord&) const = default;
  Kind get_kind() const { return static_cast<Kind>(high_key_ >> 30); }
  BlockLocation get_location() const {
    return {get_key() / kMaxMemberCount, static_cast<uint32_t>(get_key() % kMaxMemberCount)};
  }
  uint32_t get_entry() const { return value_; }
  RowRange get_rows() const { return {get_key(), get_key() + value_}; }
  WriteVersion get_write_version() const { return {value_, low_key_}; }
  // For kRegionWriteVersion. Nothing if the record describes the whole region.
  std::optional<uint8_t> get_row_index() const {
    return (high_key_ & kRowFlag) != 0 ? std::optional(static_cast<uint8_t>(high_key_)) : std::nullopt;
  }
  // Any value for padding.
  uint64_t get_region(uint64_t region_span) const;

 private:
  static constexpr uint64_t kRowFlag = kRowRegionLimit << 8;

  LogRecord(Kind kind, uint64_t key, uint32_t value)
      : low_key_(static_cast<uint32_t>(key)),
        high_key_(static_cast<uint32_t>(key >> 32) | static_cast<uint32_t>(kind) << 30),
        value_(value) {}
  uint64_t get_key() const { return uint64_t{high_key_ & ((1U << 30) - 1)} << 32 | low_key_; }

  uint32_t low_key_ = 0;
  uint32_t high_key_ = 0;
  uint32_t value_ = 0;
};
static_assert(sizeof(LogRecord) == kLogRecordSize);

// The table's entry for the data block at the array address `address`. That of a zero block is 0, so free extents need
// none. It is never kLostEntry.
uint32_t derive_entry(const KeyedHash& hash, uint64_t address, uint64_t block_hash);
inline uint32_t compute_entry(const KeyedHash& hash, uint64_t address, const uint8_t* block) {
  return derive_entry(hash, address, hash.hash_block(block));
}
// The entry of format version 2.
uint32_t compute_crc_entry(const uint8_t* block);
// The entry of a block whose value is unknown, so that its check fails even without its lost mark (M8).
inline constexpr uint32_t kLostEntry = UINT32_MAX;

// Binds the payload of a block of the table or the log to its set, its location and its write version.
void write_block_header(BlockLocation location, WriteVersion write_version, std::span<const HeaderMask> masks,
                        uint8_t* block);
WriteVersion read_write_version(const uint8_t* block);
// The same, or nothing if the block fails its CRC.
std::optional<WriteVersion> verify_write_version(BlockLocation location, std::span<const HeaderMask> masks,
                                                 const uint8_t* block);
template <typename Element>
std::span<const Element> get_block_payload(const Block& block) {
  return {reinterpret_cast<const Element*>(block.data() + kChecksumHeaderSize),
          (kBlockSize - kChecksumHeaderSize) / sizeof(Element)};
}

// The same for a table block that is not shared.
inline std::span<uint32_t> get_table_entries(const Block& block) {
  return {reinterpret_cast<uint32_t*>(block.data() + kChecksumHeaderSize), kMaxTableBlockEntryCount};
}

// What tells whether the data blocks of a row are right.
enum class RowCheck : uint8_t {
  kNone,          // The row has never had entries: it is in a set of format version 1 that is gaining them.
  kParity,        // Its entries are unknown, so only its parity can tell.
  kEntries,       // Each block has an entry.
  kWriteVersion,  // It is a row of the table or the log, whose blocks check themselves.
  kUnused,        // It is such a row that holds nothing, so any codeword is right.
};

struct RowChecksums {
  bool can_verify() const { return check == RowCheck::kEntries || check == RowCheck::kWriteVersion; }
  // Needs can_verify().
  bool verify_block(BlockLocation location, const uint8_t* block) const;
  // Needs kUnused. Such a row has never been written or holds an earlier write version, and a block that is decoded
  // from a wrong source is neither.
  bool is_unused_block_intact(BlockLocation location, const uint8_t* block) const;
  // Needs kEntries.
  bool matches_entry(BlockLocation location, const uint8_t* block) const;

  RowCheck check = RowCheck::kNone;
  bool is_loading = false;                   // For kParity: the entries will be known once the log is loaded.
  WriteVersion write_version;                // For kWriteVersion. An empty one accepts every term with its serial.
  std::span<const HeaderMask> header_masks;  // For kWriteVersion and kUnused.
  bool is_log_row = false;                   // For kWriteVersion. It may be a replicated row.
  // `entries` may be CRCs, which a stale block can match. So a match does not overrule the row's other blocks.
  bool is_unconverted = false;
  std::array<uint32_t, kMaxMemberCount> entries;
  const Layout* layout = nullptr;  // These two are set with `entries`.
  const KeyedHash* hash = nullptr;
};

}  // namespace ecvol
