// The content of one fenced window: what each member has of it, and what follows for the target's blocks.
#pragma once

#include <vector>

#include "engine/checksum/row_solver.h"
#include "engine/rebuild/window_worker.h"

namespace ecvol {

class Window {
 public:
  // Rows this close are read with one request, which is cheaper than two.
  static constexpr uint64_t kMaxReadGap = 2;

  // `buffer` grows as needed.
  Window(Array& array, Channels& channels, std::span<const uint64_t> rows, std::optional<WindowTarget> target,
         AlignedBuffer& buffer);
  Task<WindowResult> process();

 private:
  struct Row {
    uint64_t row = 0;
    uint32_t buffer_index = 0;
    bool is_allocated = false;
    bool is_skipped = false;
    BitMask available;    // Positions whose block is in the buffer.
    BitMask unreachable;  // Positions whose block is valid and could not be read.
    BitMask published;    // Positions whose block came from the overlay.
    absl::InlinedVector<PositionBlock, 3> overlay_blocks;
    BitMask sources;                        // k positions that define the row's codeword, once it is decoded.
    std::optional<RowChecksums> checksums;  // Nothing while their table block is unreachable.
  };
  // What to record once the lost marks are durable.
  struct Damage {
    uint64_t row = 0;
    BitMask bad_positions;
  };

  uint8_t* get_block(uint32_t area, uint32_t buffer_index) const {
    return buffer_.data() + (uint64_t{area} * buffer_row_count_ + buffer_index) * kBlockSize;
  }
  uint8_t* get_output(const Row& row) const { return get_block(layout_.get_member_count(), row.buffer_index); }
  CodewordBuffers get_buffers(const Row& row) const;

  Task<> read_member(uint32_t member, SessionId session_id);
  Task<> read_row_checksums();
  void decode_row(Row& row);
  void handle_undecodable_row(Row& row);
  void discard_table_row(Row& row);
  void mark_lost(const Row& row, BitMask positions);
  void mark_invalid(uint64_t row, uint32_t position, RowMark mark);
  void report_corruption(const Row& row, BitMask positions);
  RowEvidence make_evidence(const Row& row) const;
  // Room for every position of a row, with the target's in its output.
  CodewordBuffers get_decoding_buffers(const Row& row) const;
  void accept_sources(Row& row, BitMask sources);

  // Returns false if the row turns out to be unused.
  bool decode_by_checksums(Row& row);

  // window_parity.cc: rows without checksums.
  void decode_by_parity(Row& row);
  // For a row that has lost its entries and has no spare parity.
  void reject_distrusted_blocks(Row& row);
  // Returns whether `positions` agree. Either way the target's block is decoded from the lowest k.
  bool try_decode_from(Row& row, BitMask positions);
  bool try_locate_wrong_block(Row& row);
  // Gives the uncovered rows their entries.
  void set_entries();

  Task<bool> write_target();

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  const std::optional<WindowTarget> target_;
  AlignedBuffer& buffer_;  // An area for each member, one for the output, and one row for decoding.
  uint32_t buffer_row_count_ = 0;
  std::vector<Row> rows_;
  std::vector<std::pair<RowRange, uint32_t>> read_runs_;  // With the buffer index.
  std::vector<Damage> damages_;
  bool has_reported_loss_ = false;
  WindowResult result_;
};

}  // namespace ecvol
