// The content of data records and intents. docs/format.md specifies the bytes.
#pragma once

#include <vector>

#include "engine/array/overlay.h"
#include "engine/journal/fragment.h"
#include "engine/lane/parity_solver.h"

namespace ecvol {

// Both keep a descriptor within kMaxDescriptorSize.
inline constexpr size_t kMaxRecordRunCount = 256;
inline constexpr size_t kMaxIntentRowCount = 256;
inline constexpr size_t kBlockWitnessCount = kBlockSize / kEncodedWitnessSize;

struct BlockWrite {
  uint64_t address = 0;
  Block block;  // The shared zero block takes no journal space.
};

// A large request spans records. It commits, and is ordered, by its last part (J1). A journal has one such request at a
// time, with whole records between its parts.
enum class RecordKind : uint8_t { kWhole, kFirstPart, kMiddlePart, kLastPart };

struct DataRecord {
  RecordKind kind = RecordKind::kWhole;
  std::vector<BlockWrite> writes;
};

// Zero blocks included. An unaligned request of the maximum size fits, and so do both copies of a row of the catalog.
inline size_t get_max_record_write_count(const Layout& layout) {
  return std::max({layout.max_request_block_count + 1, layout.get_max_record_block_count(), 2 * layout.data_count});
}

// What some writes take in a data record.
struct RecordSize {
  size_t payload_block_count = 0;
  size_t run_count = 0;
};
// Returns the length of the longest prefix of `writes` that is within `limit`, and stores its size.
size_t measure_writes(std::span<const BlockWrite> writes, RecordSize limit, RecordSize& size);

RecordContent encode_data_record(const DataRecord& record);
// Those that a data record writes. Empty if its descriptor is malformed.
std::vector<uint64_t> list_record_addresses(Bytes descriptor_bytes, const Layout& layout);
Result<DataRecord> decode_data_record(RecordContent content, const Layout& layout);

struct Intent {
  // The intent's data blocks are not in its payload. They are the newest versions in the data records before this one.
  uint64_t data_sequence = 0;
  // In row order. Each has its changed data positions and every parity position. After decoding, the data blocks are
  // null, and so are the witnessed parities and those of a row with all data positions, which the caller computes.
  std::vector<RowUpdate> rows;
  std::vector<ParityWitness> witnesses;  // Of the rows' witnessed parities, in order.
  bool is_rewrite = false;               // See encode_rewrite_intent().
};

// The payload of undetermined rows in an intent: their changed data blocks and their witnesses.
size_t count_payload_blocks(std::span<const WitnessedRow> rows);
// `undetermined_rows` are rows, in row order, whose replay waits for a member. The payload has their data blocks, which
// decoding returns. Such a row is in `rows` only with the rejournaled blocks of its earlier intents.
RecordContent encode_intent(uint64_t data_sequence, std::span<const RowUpdate> rows, const Layout& layout,
                            std::span<const ParityWitness> witnesses = {},
                            std::span<const WitnessedRow> undetermined_rows = {});
// `rows` are rejournaled, and have only data blocks. They take effect with the intent that has their last one (A9).
RecordContent encode_rewrite_intent(std::span<const RowUpdate> rows, const Layout& layout,
                                    std::span<const WitnessedRow> undetermined_rows);
Result<Intent> decode_intent(RecordContent content, const Layout& layout);

bool is_full_row(const RowUpdate& update, const Layout& layout);

}  // namespace ecvol
