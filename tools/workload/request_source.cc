#include "tools/workload/request_source.h"

#include <algorithm>
#include <cmath>

#include "base/mix_bits.h"

namespace ecvol {
namespace {

size_t count_volumes(const Workload& workload, size_t total_count) {
  return workload.volume_count != 0 ? workload.volume_count : total_count - workload.first_volume_index;
}

Status validate_arrivals(const Workload& workload) {
  const bool is_open_loop = workload.requests_per_second > 0 && std::isfinite(workload.requests_per_second);
  if (is_open_loop == (workload.queue_depth > 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "exactly one of requests_per_second={} and queue_depth={} must be positive",
                      workload.requests_per_second, workload.queue_depth);
  }
  if (!is_open_loop && workload.pattern == AccessPattern::kFocused) {
    return make_error(ErrorCode::kInvalidArgument, "the focused pattern needs a positive requests_per_second");
  }
  if (!(workload.write_fraction >= 0 && workload.write_fraction <= 1)) {
    return make_error(ErrorCode::kInvalidArgument, "write_fraction={} is not between 0 and 1", workload.write_fraction);
  }
  if (!(workload.duty_cycle > 0 && workload.duty_cycle <= 1)) {
    return make_error(ErrorCode::kInvalidArgument, "duty_cycle={} is not above 0 and at most 1", workload.duty_cycle);
  }
  if (workload.batch_size == 0 || workload.burst_period <= 0s || workload.hot_spot_period <= 0s) {
    return make_error(ErrorCode::kInvalidArgument,
                      "batch_size={}, burst_period={}s and hot_spot_period={}s must be positive", workload.batch_size,
                      to_seconds(workload.burst_period), to_seconds(workload.hot_spot_period));
  }
  return {};
}

Status validate_length(const char* name, uint64_t length, uint64_t max_length) {
  if (length > 0 && length % kLabelledSectorSize == 0 && length <= max_length) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} is not a positive multiple of {} up to {}", name, length,
                    kLabelledSectorSize, max_length);
}

}  // namespace

Status validate_workload(const Workload& workload, std::span<const uint64_t> volume_sizes) {
  ECVOL_RETURN_IF_ERROR(validate_arrivals(workload));
  if (workload.first_volume_index >= volume_sizes.size() ||
      workload.volume_count > volume_sizes.size() - workload.first_volume_index) {
    return make_error(ErrorCode::kInvalidArgument, "first_volume_index={} and volume_count={} exceed the {} volumes",
                      workload.first_volume_index, workload.volume_count, volume_sizes.size());
  }
  if (workload.sizes.empty()) return make_error(ErrorCode::kInvalidArgument, "the workload has no request size");
  const uint64_t min_volume_size =
      std::ranges::min(volume_sizes.subspan(workload.first_volume_index, count_volumes(workload, volume_sizes.size())));
  const uint64_t max_length = std::min<uint64_t>(min_volume_size, kMaxLoadRequestSize);
  for (const RequestSize& size : workload.sizes) {
    ECVOL_RETURN_IF_ERROR(validate_length("request_size", size.byte_count, max_length));
  }
  return validate_length("alignment", workload.alignment, max_length);
}

RequestSource::RequestSource(Workload workload, std::span<const uint64_t> volume_sizes, uint64_t seed,
                             uint32_t thread_index)
    : workload_(std::move(workload)),
      seed_(seed),
      arrival_random_(seed),
      request_random_(mix_bits(seed) + thread_index + 1),
      volume_sampler_(count_volumes(workload_, volume_sizes.size())) {
  workload_.volume_count = count_volumes(workload_, volume_sizes.size());
  uint64_t start_offset = 0;
  for (const uint64_t size : volume_sizes.subspan(workload_.first_volume_index, workload_.volume_count)) {
    volumes_.push_back({start_offset, size, ZipfSampler(size / workload_.alignment)});
    start_offset += size;
  }
  for (const RequestSize& size : workload_.sizes) total_weight_ += size.weight;
}

bool RequestSource::has_volume(size_t volume_index) const {
  return volume_index >= workload_.first_volume_index && volume_index - workload_.first_volume_index < volumes_.size();
}

RequestSource::Arrival RequestSource::draw_arrival(uint64_t focus) {
  const double mean_gap = 1e9 * workload_.batch_size * workload_.duty_cycle / workload_.requests_per_second;
  active_nanoseconds_ += arrival_random_.draw_exponential(mean_gap);
  const auto period = static_cast<double>(workload_.burst_period.count());
  const double idle_period_count = std::floor(active_nanoseconds_ / (period * workload_.duty_cycle));
  const Duration time(
      static_cast<int64_t>(active_nanoseconds_ + idle_period_count * period * (1 - workload_.duty_cycle)));
  return {time, workload_.first_volume_index + draw_volume(time, focus)};
}

LoadRequest RequestSource::draw_request(size_t volume_index, Duration time) {
  VolumeState& volume = volumes_[volume_index - workload_.first_volume_index];
  const uint32_t length = draw_length();
  const uint64_t last_slot = (volume.size - length) / workload_.alignment;
  uint64_t slot = 0;
  switch (workload_.pattern) {
    case AccessPattern::kUniform:
      slot = request_random_.draw_below(last_slot + 1);
      break;
    case AccessPattern::kSkewed:
      slot = std::min(volume.sampler.draw_item(request_random_, get_rotation(time, volume_index + 1)), last_slot);
      break;
    case AccessPattern::kSequential:
      slot = divide_rounding_up(volume.next_offset, workload_.alignment);
      if (slot > last_slot) slot = 0;
      break;
    case AccessPattern::kFocused:
      slot = std::min(volume.next_offset / workload_.alignment, last_slot);
      break;
  }
  const uint64_t offset = slot * workload_.alignment;
  volume.next_offset = offset + length;
  return {{offset, length}, request_random_.draw_fraction() < workload_.write_fraction};
}

size_t RequestSource::draw_volume(Duration time, uint64_t focus) {
  if (workload_.pattern == AccessPattern::kSkewed) {
    return volume_sampler_.draw_item(arrival_random_, get_rotation(time, 0));
  }
  if (workload_.pattern != AccessPattern::kFocused) return arrival_random_.draw_below(volumes_.size());
  const uint64_t total_size = volumes_.back().start_offset + volumes_.back().size;
  const uint64_t offset = (focus + arrival_random_.draw_below(workload_.focus_size)) % total_size;
  const auto volume = std::ranges::upper_bound(volumes_, offset, {}, &VolumeState::start_offset) - 1;
  volume->next_offset = offset - volume->start_offset;
  return volume - volumes_.begin();
}

uint32_t RequestSource::draw_length() {
  double remaining_weight = request_random_.draw_fraction() * total_weight_;
  for (const RequestSize& size : workload_.sizes) {
    remaining_weight -= size.weight;
    if (remaining_weight < 0) return size.byte_count;
  }
  return workload_.sizes.back().byte_count;
}

uint64_t RequestSource::get_rotation(Duration time, uint64_t salt) const {
  return mix_bits(mix_bits(seed_ + salt) + time / workload_.hot_spot_period);
}

}  // namespace ecvol
