#include "simulator/volume_history.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>

#include "tools/test_data/random.h"

namespace ecvol::simulator {
namespace {

// A block's pattern is a slice of one random table, at an offset that depends on the volume, the write and the block.
constexpr uint64_t kPatternCount = 256 * kKiB;

const uint8_t* get_pattern_table() {
  static const std::vector<uint8_t> table = [] {
    Random random(1);
    std::vector<uint8_t> bytes(kPatternCount + kBlockSize);
    for (uint8_t& byte : bytes) byte = random.draw_bits();
    return bytes;
  }();
  return table.data();
}

}  // namespace

VolumeHistory::WriteId VolumeHistory::begin_write(uint64_t offset, uint64_t length, WriteContent content) {
  const WriteId id = writes_.size();
  writes_.push_back({offset, length, content, layout_, salt_});
  const uint64_t end_block = divide_rounding_up(offset + length, kBlockSize);
  if (block_writes_.size() < end_block) block_writes_.resize(end_block, {0});
  for (uint64_t block = offset / kBlockSize; block < end_block; ++block) block_writes_[block].push_back(id);
  return id;
}

VolumeHistory VolumeHistory::make_snapshot(LogicalTime start_time) const {
  VolumeHistory snapshot = *this;
  for (Write& write : snapshot.writes_) {
    if (write.visible_time < start_time) continue;
    write.visible_time = kNever;
    write.failure_time = std::min(write.failure_time, time_);
  }
  return snapshot;
}

VolumeHistory::WriteId VolumeHistory::roll_back(const VolumeHistory& snapshot) {
  std::ranges::copy(snapshot.writes_, writes_.begin());
  block_writes_ = snapshot.block_writes_;
  time_ = std::max(time_, snapshot.time_);
  return writes_.size();
}

std::optional<bool> VolumeHistory::find_outcome(WriteId id) const {
  if (id >= writes_.size() || writes_[id].is_excluded) return false;
  return writes_[id].visible_time != kNever ? std::optional(true) : std::nullopt;
}

const uint8_t* VolumeHistory::get_expected_bytes(WriteId id, uint64_t offset) const {
  if (writes_[id].content == WriteContent::kZeros) return Block::get_zero_block().data();
  const uint64_t pattern = mix_bits(mix_bits(mix_bits(writes_[id].salt) + id) + offset / kBlockSize) % kPatternCount;
  const uint8_t* const block = get_pattern_table() + pattern;
  const std::optional<SelfCheckingLayout> layout = writes_[id].layout;
  if (!layout) return block + offset % kBlockSize;
  self_checking_block_.assign(block, block + kBlockSize);
  make_self_checking(self_checking_block_, *layout);
  return self_checking_block_.data() + offset % kBlockSize;
}

std::vector<uint8_t> VolumeHistory::make_payload(WriteId id) const {
  const Write& write = writes_[id];
  std::vector<uint8_t> payload;
  payload.reserve(write.length);
  while (payload.size() < write.length) {
    const uint64_t offset = write.offset + payload.size();
    const uint8_t* const bytes = get_expected_bytes(id, offset);
    payload.insert(payload.end(), bytes,
                   bytes + std::min(kBlockSize - offset % kBlockSize, write.length - payload.size()));
  }
  return payload;
}

void VolumeHistory::end_write(WriteId id, bool is_acknowledged) {
  LogicalTime& time = is_acknowledged ? writes_[id].visible_time : writes_[id].failure_time;
  time = std::min(time, ++time_);
}

Status VolumeHistory::end_read(LogicalTime start_time, uint64_t offset, Bytes data) {
  ++time_;
  const uint64_t end_block = divide_rounding_up(offset + data.size(), kBlockSize);
  if (block_writes_.size() < end_block) block_writes_.resize(end_block, {0});
  while (!data.empty()) {
    const uint64_t length = *std::ranges::upper_bound(kCellBoundaries, offset % kBlockSize) - offset % kBlockSize;
    ECVOL_RETURN_IF_ERROR(check_cell(start_time, offset, data.first(length)));
    offset += length;
    data = data.subspan(length);
  }
  return {};
}

Status VolumeHistory::check_cell(LogicalTime start_time, uint64_t offset, Bytes data) {
  absl::InlinedVector<WriteId, 4> newer_writes;  // Than the newest version that matches.
  absl::InlinedVector<WriteId, 4> matches;       // Several versions can be zeros.
  const std::vector<WriteId>& ids = block_writes_[offset / kBlockSize];
  for (auto id = ids.rbegin(); id != ids.rend(); ++id) {
    const Write& write = writes_[*id];
    if (offset < write.offset || offset - write.offset >= write.length || write.is_excluded) continue;
    if (std::memcmp(data.data(), get_expected_bytes(*id, offset), data.size()) == 0) {
      matches.push_back(*id);
    } else if (matches.empty()) {
      newer_writes.push_back(*id);
    }
    if (write.visible_time < start_time) break;
  }
  if (matches.empty()) return make_error(ErrorCode::kDataLoss, "wrong content: {}", describe_cell(offset, data));
  if (matches.size() == 1) writes_[matches[0]].visible_time = std::min(writes_[matches[0]].visible_time, time_);
  for (const WriteId id : newer_writes) {
    Write& write = writes_[id];
    if (write.failure_time > start_time) continue;
    if (write.visible_time != kNever) {
      return make_error(ErrorCode::kDataLoss, "failed write {} is partly visible: {}", id, describe_cell(offset, data));
    }
    write.is_excluded = true;
  }
  return {};
}

std::string VolumeHistory::describe_cell(uint64_t offset, Bytes data) const {
  std::string text = fmt::format("offset={} (block {}) length={} reads as {}; versions:", offset, offset / kBlockSize,
                                 data.size(), is_all_zero(data) ? "zeros" : "data");
  for (const WriteId id : block_writes_[offset / kBlockSize]) {
    const Write& write = writes_[id];
    if (offset < write.offset || offset - write.offset >= write.length) continue;
    text += fmt::format(" {}{}{}{}{}{}", id, write.content == WriteContent::kZeros ? "/zeros" : "",
                        write.visible_time != kNever ? "/visible" : "", write.failure_time != kNever ? "/failed" : "",
                        write.is_excluded ? "/excluded" : "",
                        std::memcmp(data.data(), get_expected_bytes(id, offset), data.size()) == 0 ? "/MATCH" : "");
  }
  return text;
}

}  // namespace ecvol::simulator
