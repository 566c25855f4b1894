// The fast path of a rebuild: a window of consecutive, allocated rows with checksums and the same valid members.
//
// It reads k survivors, and passes over their bytes once, in pieces that stay in the processor's cache. A wrong
// survivor makes a decoded data block wrong, so the check of that block covers them all (K2). Parity has no checksum,
// so for a parity block every data block of the row is checked.
//
// Bytes from a socket are in the cache when they arrive, and are added to the sums at once. Those of a local drive are
// in no cache. They stay in the driver's buffers until all sources have answered, and one dot product reads them all.
// Threads that would otherwise poll help with that.
#pragma once

#include <absl/container/fixed_array.h>

#include <vector>

#include "engine/rebuild/window_worker.h"

namespace ecvol {

// It is shared with its disk requests, which outlive a window that has abandoned a late member. A hung target keeps it
// even beyond the term, so its destruction must not access `array_` or `channels_`.
class StreamedWindow : public std::enable_shared_from_this<StreamedWindow> {
 public:
  StreamedWindow(Array& array, Channels& channels, RowRange rows, std::vector<WindowTarget> targets,
                 std::shared_ptr<SpareBuffers> spare_buffers);
  StreamedWindow(const StreamedWindow&) = delete;
  StreamedWindow& operator=(const StreamedWindow&) = delete;
  ~StreamedWindow() { spare_buffers_->put_buffer(std::move(buffer_)); }

  // Returns false if all rows need the general window: they differ, a source has failed or is late, or each row has a
  // wrong block.
  Task<bool> decode_rows(DecodeQueue& decode_queue);
  // The alternative to decode_rows() that spares the controller's link. The rows that it cannot check count as wrong.
  Task<bool> decode_remotely(RemoteDecoders& decoders);
  // The rows with a wrong block, which write_targets() leaves out.
  std::vector<uint64_t> list_wrong_rows() const { return list_rows(/*is_wrong=*/true); }
  Task<WindowResult> write_targets();
  BitMask get_failed_sources() const { return failed_sources_; }

 private:
  struct Patch {
    uint64_t offset = 0;  // In the window.
    uint32_t member = 0;
    Block block;
  };
  // Rows of one strip, in which the members keep their positions. The masks hold positions.
  struct Piece {
    RowRange rows;
    BitMask sources;
    BitMask sums;
    BitMask checked;
    CodewordBuffers buffers;  // Of the sums.
  };

  struct HashedBlock {
    BlockLocation location;
    uint64_t hash = 0;
  };

  std::vector<uint64_t> list_rows(bool is_wrong) const;
  bool is_row_eligible(uint64_t row, BitMask published) const;
  bool prepare_sources();
  Task<> load_checksums();
  Task<> read_sources(bool is_streamed);
  Piece get_piece(uint64_t first_row, uint64_t end_row) const;
  void apply_patches(uint32_t member, uint64_t offset, MutableBytes part) const;
  void add_part(uint32_t member, uint64_t offset, MutableBytes part);
  void check_blocks(RowRange rows, uint32_t position, const uint8_t* blocks);
  void check_sums();
  void copy_part(uint32_t member, uint64_t offset, Bytes part);
  Task<> decode_held_parts(DecodeQueue& decode_queue);
  // Any thread, and concurrently for different rows.
  void decode_held_rows(RowRange rows);
  // For a late source that no survivor can replace.
  Duration get_max_wait() const { return 2 * array_.context.timeouts.redundant_read_timeout; }
  uint64_t get_size() const { return rows_.get_count() * kBlockSize; }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  const RowRange rows_;
  const std::vector<WindowTarget> targets_;
  const std::shared_ptr<SpareBuffers> spare_buffers_;
  AlignedBuffer buffer_;                   // p sums, the targets' first.
  uint64_t zeroed_end_row_ = rows_.begin;  // Of the sums.
  BitMask sources_;                        // Members.
  BitMask pending_sources_;
  BitMask failed_sources_;
  uint32_t spare_count_ = 0;  // Survivors that are no sources.
  std::array<SessionId, kMaxMemberCount> session_ids_{};
  std::array<std::vector<LeasedPart>, kMaxMemberCount> held_parts_;  // By member, unless the sources are streamed.
  std::vector<Patch> patches_;  // Overlay blocks that replace what the disks return, in offset order.
  std::vector<std::optional<RowChecksums>> checksums_;  // Empty until they are loaded.
  std::vector<HashedBlock> early_blocks_;               // Those that arrived before their checksums.
  absl::FixedArray<bool> is_row_wrong_;                 // Not bits, because several threads set them.
  bool is_abandoned_ = false;
  Notifier answered_;
};

}  // namespace ecvol
