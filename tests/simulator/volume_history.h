// The oracle for promises P1 to P3: decides which contents a read of one volume may return.
//
// Writes that overlap must take effect in the order of begin_write(). Their offsets are cell boundaries, so that every
// cell has one list of versions. A write becomes visible when it is acknowledged or when a read returns part of it, and
// is excluded when a read that started after its failure returns an older version.
#pragma once

#include <array>
#include <limits>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "tools/test_data/self_checking_block.h"

namespace ecvol::simulator {

// Offsets in a block. They include an aligned sector and boundaries with no alignment.
inline constexpr std::array<uint64_t, 5> kCellBoundaries = {0, 13, 512, 3001, kBlockSize};

enum class WriteContent : uint8_t { kPattern, kZeros };

class VolumeHistory {
 public:
  using WriteId = uint32_t;
  using LogicalTime = uint64_t;

  // Volumes with different values of `salt` never hold the same pattern.
  explicit VolumeHistory(uint64_t salt) : salt_(salt) {}
  // The history of a clone, whose own writes have the patterns of `salt`. No write is in progress.
  VolumeHistory make_clone(uint64_t salt) const {
    VolumeHistory clone = *this;
    clone.salt_ = salt;
    return clone;
  }

  // The history of a snapshot, which is one atomic read between `start_time` and now. Its reads reveal which of the
  // writes it has that were not visible at `start_time`.
  VolumeHistory make_snapshot(LogicalTime start_time) const;
  // Takes the content of `snapshot`, which make_snapshot() has returned. No write is in progress. Returns the id of the
  // next write: ids are not reused, so neither are their patterns.
  WriteId roll_back(const VolumeHistory& snapshot);
  // Whether the reads so far have shown that the write has taken effect. Nothing if they have not decided it.
  std::optional<bool> find_outcome(WriteId id) const;

  // Later writes of a pattern take their bytes from self-checking blocks, or from random ones for nullopt.
  void set_self_checking_layout(std::optional<SelfCheckingLayout> layout) { layout_ = layout; }
  WriteId begin_write(uint64_t offset, uint64_t length, WriteContent content);
  std::vector<uint8_t> make_payload(WriteId id) const;
  // A write that is not acknowledged has failed, or its controller has crashed.
  void end_write(WriteId id, bool is_acknowledged);

  LogicalTime begin_read() { return ++time_; }
  // Fails if `data` breaks a promise. `offset` and the end of `data` are cell boundaries.
  Status end_read(LogicalTime start_time, uint64_t offset, Bytes data);

 private:
  static constexpr LogicalTime kNever = std::numeric_limits<LogicalTime>::max();
  struct Write {
    uint64_t offset;
    uint64_t length;
    WriteContent content;
    std::optional<SelfCheckingLayout> layout;
    uint64_t salt;
    LogicalTime visible_time = kNever;
    LogicalTime failure_time = kNever;
    bool is_excluded = false;
  };

  // Returns the bytes from `offset` to the end of its block, which are valid until the next call.
  const uint8_t* get_expected_bytes(WriteId id, uint64_t offset) const;
  Status check_cell(LogicalTime start_time, uint64_t offset, Bytes data);
  std::string describe_cell(uint64_t offset, Bytes data) const;

  uint64_t salt_;
  std::optional<SelfCheckingLayout> layout_;
  mutable std::vector<uint8_t> self_checking_block_;
  LogicalTime time_ = 0;
  // Write 0 is the volume's initial content.
  std::vector<Write> writes_{{0, kNever, WriteContent::kZeros, std::nullopt, 0, 0}};
  std::vector<std::vector<WriteId>> block_writes_;  // By block, oldest first.
};

}  // namespace ecvol::simulator
