#include "tools/checker/request_source.h"

#include <algorithm>
#include <cmath>

#include "base/buffer.h"

namespace ecvol::history {
namespace {

constexpr uint64_t kPassRequestSize = kMiB;
constexpr uint64_t kHotRegionSize = 32 * kKiB;
constexpr uint64_t kSweepRequestSize = 512 * kKiB;
constexpr size_t kRecentWriteCount = 64;
constexpr size_t kMaxVerificationCount = 256;
constexpr uint64_t kZeroingRequestsPerTrim = 3;

}  // namespace

SequentialPass::SequentialPass(RequestType type, uint64_t size, Duration timeout, std::stop_token stop_token)
    : remaining_bytes_(size),
      timeout_(timeout),
      stop_token_(std::move(stop_token)),
      last_success_time_(std::chrono::steady_clock::now()) {
  for (uint64_t offset = 0; offset < size; offset += kPassRequestSize) {
    requests_.push_back({type, offset, std::min(kPassRequestSize, size - offset)});
  }
}

std::optional<PlannedRequest> SequentialPass::take_request(TimePoint now) {
  // A deeper queue would only wait behind itself, and the reply bound would then measure the set's bandwidth.
  constexpr uint64_t kMaxOutstandingCount = 3;
  const uint64_t unfinished_count = divide_rounding_up(remaining_bytes_, kPassRequestSize);
  if (requests_.empty() || now < retry_time_ || unfinished_count >= requests_.size() + kMaxOutstandingCount)
    return std::nullopt;
  const PlannedRequest request = requests_.front();
  requests_.pop_front();
  return request;
}

void SequentialPass::handle_reply(const PlannedRequest& request, const ReplyEvent& reply) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (reply.outcome != Outcome::kSuccess) {
    requests_.push_back(request);
    retry_time_ = now + 50ms;
    return;
  }
  last_success_time_ = now;
  remaining_bytes_ -= request.length;
  for (const SectorRun& run : reply.runs) has_read_nonzero_data_ |= run.value != kZeroSector;
}

bool SequentialPass::is_finished(TimePoint now) const {
  return remaining_bytes_ == 0 || now > last_success_time_ + timeout_ || stop_token_.stop_requested();
}

Status validate_workload(const WorkloadOptions& options) {
  if (options.requests_per_second == 0) return make_error(ErrorCode::kInvalidArgument, "the request rate is 0");
  if (options.large_write_interval <= Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument, "the large write interval is 0");
  }
  if (options.max_request_size < kPassRequestSize || options.max_request_size > 32 * kMiB ||
      options.max_request_size % kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the maximum request size {} is not a multiple of 4 KiB from 1 MiB to 32 MiB",
                      options.max_request_size);
  }
  return Status{};
}

MixedWorkload::MixedWorkload(WorkloadOptions options, uint64_t size, uint64_t seed,
                             std::atomic<bool>& is_large_write_due, std::stop_token stop_token)
    : options_(options),
      size_(size),
      random_(seed),
      is_large_write_due_(is_large_write_due),
      stop_token_(std::move(stop_token)) {}

std::optional<PlannedRequest> MixedWorkload::take_request(TimePoint now) {
  if (is_large_write_due_.exchange(false)) plan_large_write();
  if (planned_requests_.empty() && now >= next_time_) {
    plan_requests();
    const double seconds = random_.draw_exponential(1.0 / options_.requests_per_second);
    next_time_ = std::max(next_time_, now - 50ms) + Duration(std::llround(seconds * 1e9 * planned_requests_.size()));
  }
  if (planned_requests_.empty()) return std::nullopt;
  PlannedRequest request = planned_requests_.front();
  planned_requests_.pop_front();
  if (is_zeroing_type(request.type) && ++zeroing_count_ % kZeroingRequestsPerTrim == 0)
    request.type = RequestType::kTrim;
  return request;
}

void MixedWorkload::handle_reply(const PlannedRequest& request, const ReplyEvent& reply) {
  if (reply.outcome == Outcome::kSuccess) {
    if (request.type == RequestType::kRead) return;
    recent_writes_.push_back(request);
    if (recent_writes_.size() > kRecentWriteCount) recent_writes_.pop_front();
    return;
  }
  if (request.type != RequestType::kRead) plan_verification(request);
  for (const PlannedRequest& write : std::exchange(recent_writes_, {})) plan_verification(write);
}

void MixedWorkload::plan_verification(PlannedRequest range) {
  range.type = RequestType::kRead;
  verifications_.push_back(range);
  if (verifications_.size() > kMaxVerificationCount) verifications_.pop_front();
}

RequestType MixedWorkload::draw_type() {
  const uint64_t percentile = random_.draw_between(0, 99);
  return percentile < 40 ? RequestType::kRead : percentile < 95 ? RequestType::kWrite : RequestType::kWriteZeroes;
}

// A quarter of the requests are aligned to sectors only.
PlannedRequest MixedWorkload::draw_request(RequestType type, uint64_t region_offset, uint64_t region_size,
                                           uint64_t max_length) {
  const uint64_t unit = random_.draw_between(0, 3) == 0 ? kHistorySectorSize : kBlockSize;
  const uint64_t length =
      unit * random_.draw_between(1, std::min({max_length, region_size, options_.max_request_size}) / unit);
  return {type, region_offset + unit * random_.draw_between(0, (region_size - length) / unit), length};
}

void MixedWorkload::plan_large_write() {
  const RequestType type = random_.draw_between(0, 7) == 0 ? RequestType::kWriteZeroes : RequestType::kWrite;
  PlannedRequest request = draw_request(type, 0, size_, kMiB << random_.draw_between(1, 5));
  if (random_.draw_between(0, 7) == 0) {
    request.length = std::min(size_, options_.max_request_size);
    request.offset = std::min(request.offset, size_ - request.length);
  }
  // Small requests race with the large one inside its range.
  for (int index = 0; index < 4 && request.length >= kBlockSize; ++index) {
    planned_requests_.push_front(draw_request(draw_type(), request.offset, request.length, 16 * kKiB));
  }
  planned_requests_.push_front(request);
}

void MixedWorkload::plan_overlapping_burst() {
  const uint64_t region_size = std::min(size_, random_.draw_between(0, 15) == 0 ? 512 * kKiB : kHotRegionSize);
  if (random_.draw_between(0, 63) == 0) hot_offset_ = kBlockSize * random_.draw_between(0, size_ / kBlockSize);
  const uint64_t region_offset = std::min(hot_offset_, size_ - region_size);
  for (uint64_t count = random_.draw_between(2, 6); count > 0; --count) {
    planned_requests_.push_back(draw_request(draw_type(), region_offset, region_size, region_size));
  }
}

void MixedWorkload::plan_requests() {
  const double large_write_probability =
      1 / (std::chrono::duration<double>(options_.large_write_interval).count() * options_.requests_per_second);
  const uint64_t percentile = random_.draw_between(0, 99);
  if (!verifications_.empty() && percentile < 80) {
    planned_requests_.push_back(verifications_.front());
    verifications_.pop_front();
  } else if (random_.draw_fraction() < large_write_probability) {
    plan_large_write();
  } else if (percentile < 3) {
    const uint64_t length = std::min({kSweepRequestSize, options_.max_request_size, size_ - sweep_offset_});
    planned_requests_.push_back({RequestType::kRead, sweep_offset_, length});
    sweep_offset_ = (sweep_offset_ + length) % size_;
  } else if (percentile < 13) {
    plan_overlapping_burst();
  } else if (percentile < 23 && !recent_writes_.empty()) {
    PlannedRequest request = recent_writes_[random_.draw_between(0, recent_writes_.size() - 1)];
    request.type = RequestType::kRead;
    planned_requests_.push_back(request);
  } else {
    const uint64_t max_length = percentile < 25 ? 512 * kKiB : percentile < 40 ? 32 * kKiB : kBlockSize;
    planned_requests_.push_back(draw_request(draw_type(), 0, size_, max_length));
  }
}

}  // namespace ecvol::history
