#include "engine/checkpoint/metadata_writer.h"

#include <algorithm>
#include <cstring>

namespace ecvol {

MetadataWriter::MetadataWriter(DiskHandle& disk, Superblock superblock, Duration heartbeat_interval,
                               HeartbeatHandler heartbeat_handler)
    : disk_(disk),
      superblock_(std::move(superblock)),
      heartbeat_interval_(heartbeat_interval),
      heartbeat_handler_(std::move(heartbeat_handler)) {}

// A short log is written again in each session, which also repairs it.
bool MetadataWriter::holds_prefix_of(const CheckpointVersion& version) const {
  const uint64_t length = superblock_.checkpoint.state_log_length;
  return length > kStateLogPartSize && length <= version.checkpoint.state_log_length &&
         superblock_.get_state_log_offset() == locate_half(superblock_.uses_second_log_half) &&
         compute_crc32c(Bytes(version.log->bytes).first(length)) == superblock_.checkpoint.state_log_crc;
}

// No recovery may need a fragment in a metadata segment, and the backup must not overwrite the disk's current log.
bool MetadataWriter::can_move_log(const Checkpoint& checkpoint) const {
  const uint64_t log_offset = superblock_.get_state_log_offset();
  return trimmed_checkpoint_id_ && checkpoint.lineage.committed_id >= *trimmed_checkpoint_id_ &&
         (log_offset + superblock_.checkpoint.state_log_length <= kBackupSuperblockOffset ||
          log_offset >= kBackupSuperblockOffset + kSuperblockPairSize);
}

// Lets a small set of format version 1 write the log of `checkpoint` to the metadata segments.
Task<Status> MetadataWriter::move_log_if_possible(const Checkpoint& checkpoint) {
  const auto is_trimmed = [&](const JournalState& state) { return state.oldest_term == checkpoint.id.term; };
  if (!trimmed_checkpoint_id_ && std::ranges::all_of(checkpoint.journals, is_trimmed))
    trimmed_checkpoint_id_ = checkpoint.id;
  if (!can_move_log(checkpoint)) co_return Status{};
  ECVOL_CO_RETURN_IF_ERROR(co_await disk_.erase_metadata_segments(superblock_.layout, /*min_offset=*/0));
  is_log_behind_backup_ = true;
  halves_ = {};
  co_return Status{};
}

uint64_t MetadataWriter::locate_half(bool is_second_half) const {
  return locate_state_log(superblock_.layout, is_second_half, is_log_behind_backup_);
}

// `begin` is a multiple of kBlockSize.
Task<Status> MetadataWriter::write_log_range(bool is_second_half, uint64_t begin, uint64_t end) {
  const AlignedBuffer buffer(round_up(end - begin, kBlockSize));
  std::memcpy(buffer.data(), halves_[is_second_half].log->bytes.data() + begin, end - begin);
  std::ranges::fill(buffer.get_bytes().subspan(end - begin), 0);
  co_return co_await disk_.write_bytes(locate_half(is_second_half) + begin, buffer.get_bytes());
}

// Writes one part toward `length`.
Task<Status> MetadataWriter::extend_half(bool is_second_half, uint64_t length) {
  Half& half = halves_[is_second_half];
  // The last block is written again with the same prefix, so a torn write keeps what older checkpoints refer to.
  const uint64_t begin = half.length / kBlockSize * kBlockSize;
  half.length = std::min(length, begin + kStateLogPartSize);
  return write_log_range(is_second_half, begin, half.length);
}

Task<Status> MetadataWriter::write_version(const CheckpointVersion& version) {
  if (!is_log_behind_backup_) ECVOL_CO_RETURN_IF_ERROR(co_await move_log_if_possible(version.checkpoint));
  const bool was_second_half = superblock_.uses_second_log_half;
  if (!has_written_version_ && holds_prefix_of(version)) {
    halves_[was_second_half] = {version.log, superblock_.checkpoint.state_log_length};
    start_scrub();
  }
  previous_log_.reset();
  if (const Checkpoint& previous = superblock_.checkpoint;
      !has_written_version_ && previous.state_log_length != 0 && previous.state_log_length < kDiskEdgeSize / 2) {
    previous_log_ = {superblock_.get_state_log_offset(), previous.state_log_length, previous.state_log_crc};
  }
  // A new log goes to the half that the disk's newest superblock does not refer to.
  const bool uses_second_half = was_second_half != (halves_[was_second_half].log != version.log);
  Half& half = halves_[uses_second_half];
  if (half.log != version.log) half = {version.log};
  const uint64_t length = version.checkpoint.state_log_length;
  while (half.length < length) {
    ECVOL_CO_RETURN_IF_ERROR(co_await extend_half(uses_second_half, length));
    if (half.length < length && get_time() - heartbeat_interval_ >= superblock_time_)
      ECVOL_CO_RETURN_IF_ERROR(co_await write_heartbeat());
  }
  if (uses_second_half != was_second_half) {
    halves_[was_second_half] = {};
    if (scrub_offset_) start_scrub();
  }
  // The backup overwrites the first half of a disk that had none, so it waits until that half is unused.
  superblock_.has_backup |= can_hold_backup(superblock_.layout) ? was_second_half : is_log_behind_backup_;
  superblock_.uses_second_log_half = uses_second_half;
  superblock_.checkpoint = version.checkpoint;
  has_written_version_ = true;
  co_return co_await write_heartbeat();
}

Task<Status> MetadataWriter::write_heartbeat() {
  superblock_time_ = get_time();
  const BootTime submission_time = get_boot_time();
  ECVOL_CO_RETURN_IF_ERROR(co_await disk_.write_superblock(superblock_));
  // A takeover counts the lease from the last change of a superblock that holds a checkpoint of this term (M4).
  if (has_written_version_) heartbeat_handler_(submission_time);
  co_return Status{};
}

bool MetadataWriter::has_staged(const std::shared_ptr<const StateLog>& log) const {
  const Half& half = halves_[!superblock_.uses_second_log_half];
  return half.log == log && half.length >= log->snapshot_length;
}

Task<Status> MetadataWriter::stage_next_part(std::shared_ptr<const StateLog> log) {
  const bool is_second_half = !superblock_.uses_second_log_half;
  previous_log_.reset();  // It is in this half.
  if (halves_[is_second_half].log != log) halves_[is_second_half] = {log};
  return extend_half(is_second_half, log->snapshot_length);
}

Task<Status> MetadataWriter::scrub_superblocks(MetadataErrors& errors) {
  const Result<MetadataErrors> found = co_await disk_.verify_superblocks();
  if (!found.ok()) co_return found.status();
  errors += *found;
  for (int slot = 0; slot < 2 && !found->is_empty(); ++slot) ECVOL_CO_RETURN_IF_ERROR(co_await write_heartbeat());
  co_return Status{};
}

Task<Status> MetadataWriter::check_previous_log(PreviousLog log, MetadataErrors& errors) {
  const AlignedBuffer buffer(round_up(log.length, kBlockSize));
  const Status status = co_await disk_.read_bytes(log.offset, buffer.get_bytes());
  if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
  if (status.ok() && compute_crc32c(buffer.get_bytes().first(log.length)) == log.crc) co_return Status{};
  ++(status.ok() ? errors.checksum_error_count : errors.media_error_count);
  co_return co_await disk_.write_zeroes(log.offset, buffer.size());
}

Task<Status> MetadataWriter::scrub_next_part(MetadataErrors& errors) {
  if (const std::optional<PreviousLog> log = std::exchange(previous_log_, std::nullopt))
    co_return co_await check_previous_log(*log, errors);
  const bool is_second_half = superblock_.uses_second_log_half;
  const Half& half = halves_[is_second_half];
  const uint64_t begin = scrub_offset_.value_or(0);
  if (begin == 0) ECVOL_CO_RETURN_IF_ERROR(co_await scrub_superblocks(errors));
  const uint64_t end = std::min(half.length, begin + kStateLogPartSize);
  scrub_offset_ = end < half.length ? std::optional(end) : std::nullopt;

  const AlignedBuffer buffer(round_up(end - begin, kBlockSize));
  const Status status = co_await disk_.read_bytes(locate_half(is_second_half) + begin, buffer.get_bytes());
  if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
  MetadataErrors found{.media_error_count = status.ok() ? 0U : 1U};
  for (uint64_t offset = begin; offset < end && status.ok(); offset += kBlockSize) {
    if (std::memcmp(buffer.data() + offset - begin, &half.log->bytes[offset], std::min(kBlockSize, end - offset)) != 0)
      ++found.checksum_error_count;
  }
  errors += found;
  co_return found.is_empty() ? Status{} : co_await write_log_range(is_second_half, begin, end);
}

}  // namespace ecvol
