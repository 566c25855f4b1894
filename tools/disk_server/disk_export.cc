#include "tools/disk_server/disk_export.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "nbd/payload_buffer.h"

namespace ecvol {
namespace {

// A write holds the file's inode lock, so this bounds how long a bulk write delays a small one.
constexpr uint64_t kChunkSize = 64 * kKiB;
// A request yields the event loop after this many bytes.
constexpr uint64_t kYieldInterval = kMiB;
constexpr Duration kHeldReadPollInterval = 20ms;
// A throttled request completes at most this long after the throttle is removed.
constexpr Duration kThrottleCheckInterval = 100ms;

// Chunks end at multiples of kChunkSize, so that an aborted write is never cut inside a sector.
uint64_t get_chunk_length(uint64_t offset, uint64_t end) {
  return std::min(end - offset, kChunkSize - offset % kChunkSize);
}

Duration get_max_extra_delay(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kDestage ? 400us : 30us;
}

}  // namespace

DiskExport::DiskExport(DiskDevice& device, EventLoop& loop, TrafficClass traffic_class,
                       std::optional<uint64_t> generation, std::string description)
    : device_(device),
      loop_(loop),
      traffic_class_(traffic_class),
      generation_(generation),
      description_(std::move(description)),
      completions_(get_max_extra_delay(traffic_class)) {
  if (generation && device.volatile_cache != nullptr)
    device.volatile_cache->adopt_earlier_blocks(*generation, unflushed_blocks_);
}

NbdExportProperties DiskExport::get_properties() const {
  return {.is_read_only = !generation_,
          .supports_multiple_connections = device_.volatile_cache == nullptr,
          .is_background = traffic_class_ != TrafficClass::kForeground,
          .max_immediate_write_size = kYieldInterval};
}

TimePoint DiskExport::start_request(DiskOperation operation, uint64_t length) {
  const TimePoint now = loop_.get_time();
  TimePoint time = now;
  if (device_.link != nullptr && operation == DiskOperation::kWrite) {
    time = device_.link->add_transfer(SharedLink::Direction::kToDisk, length, time);
  }
  // The device's timeline counts from now, so that a read does not wait for writes that are still on the link.
  time += device_.timeline.add_request(operation, length, now) - now;
  if (device_.link != nullptr && operation == DiskOperation::kRead) {
    time = device_.link->add_transfer(SharedLink::Direction::kFromDisk, length, time);
  }
  const bool has_payload = operation == DiskOperation::kRead || operation == DiskOperation::kWrite;
  time = std::max(time, device_.faults.throttle.add_request(has_payload ? length : kBlockSize, now));
  return time + device_.faults.extra_latency.load();
}

Task<Status> DiskExport::finish_request(Status status, TimePoint completion_time, bool needs_sync) {
  while (device_.faults.throttle.get_rate() != 0 && completion_time > loop_.get_time() + kThrottleCheckInterval) {
    co_await completions_.wait_until(loop_.get_time() + kThrottleCheckInterval);
    if (is_closed_ || device_.faults.throttle.get_rate() == 0) completion_time = {};
  }
  if (status.ok() && needs_sync) status = co_await device_.sync_worker.sync_file();
  if (completion_time > loop_.get_time()) co_await completions_.wait_until(completion_time);
  // A preemption also fails the requests that were outstanding.
  co_return status.ok() ? check_access() : status;
}

Status DiskExport::check_access() const {
  return generation_ ? device_.reservation->check_access(*generation_) : Status();
}

Task<Status> DiskExport::apply_read_failure(DiskRange range) {
  while (const std::optional<ReadFailure> failure = device_.faults.unreadable_ranges.find_failure(range)) {
    if (failure->kind == ReadFailure::Kind::kTimeout && !is_closed_) {
      co_await sleep_for(kHeldReadPollInterval);
      ECVOL_CO_RETURN_IF_ERROR(check_access());
      continue;
    }
    if (failure->delay > 0ns) co_await sleep_for(failure->delay);
    if (failure->kind == ReadFailure::Kind::kMediaError)
      co_return make_error(ErrorCode::kDataLoss, "injected media error at offset={} length={}", range.offset,
                           range.length);
    co_return make_error(ErrorCode::kAborted, "injected I/O error at offset={} length={}", range.offset, range.length);
  }
  co_return Status();
}

Status DiskExport::check_writable() const {
  ECVOL_RETURN_IF_ERROR(check_access());
  return device_.faults.is_full.load() ? Status(ErrorCode::kResourceExhausted, "injected lack of space") : Status();
}

bool DiskExport::redirect_write(uint64_t& offset, uint64_t length) {
  const std::optional<uint64_t> new_offset = device_.faults.write_faults.redirect_write({offset, length}, get_size());
  offset = new_offset.value_or(offset);
  return new_offset.has_value();
}

Task<Status> DiskExport::read_bytes(uint64_t offset, MutableBytes buffer) {
  const TimePoint completion_time = start_request(DiskOperation::kRead, buffer.size());
  Status status = check_access();
  const DiskRange range{offset, buffer.size()};
  if (status.ok() && device_.faults.unreadable_ranges.find_failure(range)) status = co_await apply_read_failure(range);
  for (uint64_t position = 0; status.ok() && position < buffer.size(); position += kYieldInterval) {
    if (position > 0) co_await yield_execution();
    const MutableBytes part = buffer.subspan(position, std::min(kYieldInterval, buffer.size() - position));
    status = device_.volatile_cache != nullptr ? device_.volatile_cache->read_bytes(offset + position, part)
                                               : device_.file->read_bytes(offset + position, part);
  }
  co_return co_await finish_request(std::move(status), completion_time);
}

NbdDirectRead DiskExport::locate_read(uint64_t offset, uint64_t length) {
  return device_.volatile_cache != nullptr ? NbdDirectRead() : device_.file->locate_read(offset, length);
}

Task<Status> DiskExport::prepare_direct_read(uint64_t offset, uint64_t length) {
  const TimePoint completion_time = start_request(DiskOperation::kRead, length);
  Status status = check_access();
  const DiskRange range{offset, length};
  if (status.ok() && device_.faults.unreadable_ranges.find_failure(range)) status = co_await apply_read_failure(range);
  co_return co_await finish_request(std::move(status), completion_time);
}

Task<Status> DiskExport::write_bytes(uint64_t offset, Bytes data, bool force_unit_access) {
  const TimePoint completion_time = start_request(DiskOperation::kWrite, data.size());
  Status status = check_writable();
  if (status.ok() && !redirect_write(offset, data.size())) co_return co_await finish_request({}, completion_time);
  const uint64_t end = offset + data.size();
  for (uint64_t position = offset; status.ok() && position < end;) {
    if (data.size() > kYieldInterval && position % kYieldInterval == 0) co_await yield_execution();
    const Bytes chunk = data.subspan(position - offset, get_chunk_length(position, end));
    status = write_chunk(position, chunk, force_unit_access);
    position += chunk.size();
  }
  if (status.ok()) device_.faults.unreadable_ranges.record_write({offset, data.size()});
  co_return co_await finish_request(std::move(status), completion_time, force_unit_access);
}

Status DiskExport::write_chunk(uint64_t offset, Bytes data, bool force_unit_access) {
  return device_.reservation->run_write(*generation_, [&] {
    if (device_.volatile_cache == nullptr) return device_.file->write_bytes(offset, data);
    return device_.volatile_cache->write_bytes(offset, data, force_unit_access, unflushed_blocks_);
  });
}

// It overwrites only the blocks that are not zero, so it neither allocates nor frees pages, and skips holes at once.
Task<Status> DiskExport::write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) {
  const TimePoint completion_time = start_request(DiskOperation::kWriteZeroes, length);
  Status status = check_writable();
  if (status.ok() && !redirect_write(offset, length)) co_return co_await finish_request({}, completion_time);
  const uint64_t end = offset + length;
  // Afterwards the file shows which blocks are not zero.
  if (status.ok() && device_.volatile_cache != nullptr)
    status = device_.volatile_cache->write_back_range(offset, length);
  uint64_t position = offset;
  for (uint64_t chunk_count = 1; status.ok() && (position = device_.file->find_data(position, end)) < end;
       ++chunk_count) {
    const uint64_t chunk_length = get_chunk_length(position, end);
    status = zero_chunk(position, chunk_length, force_unit_access);
    position += chunk_length;
    if (chunk_count % 4 == 0) co_await yield_execution();
  }
  if (status.ok()) device_.faults.unreadable_ranges.record_write({offset, length});
  co_return co_await finish_request(std::move(status), completion_time, force_unit_access);
}

Status DiskExport::zero_chunk(uint64_t offset, size_t length, bool force_unit_access) {
  static const std::array<uint8_t, kChunkSize> zeros{};
  const nbd::PayloadBuffer buffer(length);
  const MutableBytes content = buffer.get_bytes();
  // An unreadable chunk is overwritten completely.
  if (!device_.file->read_bytes(offset, content).ok()) std::ranges::fill(content, 1);
  size_t run_start = 0;  // Of consecutive blocks that are not zero.
  for (size_t position = 0; position < length;) {
    const size_t block_end = std::min(length, position + kBlockSize - (offset + position) % kBlockSize);
    const bool is_zero = is_all_zero(content.subspan(position, block_end - position));
    const size_t run_end = is_zero ? position : block_end;
    if (run_start < run_end && (is_zero || block_end == length)) {
      ECVOL_RETURN_IF_ERROR(
          write_chunk(offset + run_start, Bytes(zeros).first(run_end - run_start), force_unit_access));
    }
    if (is_zero) run_start = block_end;
    position = block_end;
  }
  return {};
}

Task<Status> DiskExport::flush_writes() {
  const TimePoint completion_time = start_request(DiskOperation::kFlush, 0);
  Status status = check_access();
  if (status.ok() && device_.volatile_cache != nullptr)
    status = device_.volatile_cache->write_back_blocks(unflushed_blocks_);
  return finish_request(std::move(status), completion_time, /*needs_sync=*/true);
}

// Data is not searched for its end, because SEEK_HOLE on tmpfs takes time in proportion to the file's size.
Task<Result<std::vector<NbdExtent>>> DiskExport::get_allocation(uint64_t offset, uint64_t length) {
  ECVOL_CO_RETURN_IF_ERROR(check_access());
  const uint64_t data_offset =
      device_.volatile_cache != nullptr ? offset : device_.file->find_data(offset, offset + length);
  const NbdExtent extent = data_offset > offset ? NbdExtent{.length = std::min(data_offset - offset, length)}
                                                : NbdExtent{.length = std::min(kMiB, length), .is_allocated = true};
  co_return std::vector{extent};
}

}  // namespace ecvol
