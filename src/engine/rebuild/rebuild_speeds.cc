#include "engine/rebuild/rebuild_speeds.h"

#include <algorithm>

namespace ecvol {
namespace {

// With a fast target, a window would take at most this multiple of its time without the write.
constexpr double kFastWindowFactor = 2;
constexpr double kMinFastShare = 1e-6;
// A slot's estimate lasts this many times as long as the slot has been slow, and none for more than this many samples.
constexpr int kLifetimeFactor = 8;
constexpr int kMaxLifetimeSampleCount = 128;
// Before the first estimate, any value orders the slots by their remaining rows.
constexpr double kUnknownSecondsPerRow = 1e-9;

}  // namespace

void RebuildSpeeds::add_window(uint32_t slot, const WindowTiming& window) {
  std::optional<Sample>& sample = slots_[slot].sample;
  if (window.is_deferred) {
    sample.reset();
    // One window does not refute the estimate: a disk may be fast only until its cache is full.
    Estimate& estimate = slots_[slot].estimate;
    if (2 * to_seconds(window.write_time) < estimate.seconds_per_row * static_cast<double>(window.row_count))
      estimate.expiry_time = std::min(estimate.expiry_time, slots_[slot].early_expiry_time);
    return;
  }
  if (!sample) sample = Sample{window.start_time, window.start_time};
  if (window.start_time < sample->start_time) return;
  const Duration elapsed = std::max(window.end_time - sample->end_time, Duration());
  sample->end_time += elapsed;
  if (window.row_count == 0) return;
  sample->decoding_time += elapsed;
  sample->row_count += window.row_count;
  sample->window_time += window.end_time - window.start_time;
  sample->write_time += window.write_time;
  sample->max_write_time += window.max_write_time;
  if (sample->decoding_time < sample_duration_) return;
  finish_sample(slots_[slot], *sample);
  sample = Sample{sample->end_time, sample->end_time};
}

void RebuildSpeeds::finish_sample(Slot& slot, const Sample& sample) {
  const double seconds_per_row = to_seconds(sample.decoding_time) / static_cast<double>(sample.row_count);
  // The share of the sample's time that a fast target would have needed.
  // Under a cap, most of that time passes between the windows, and no target would shorten it.
  const Duration total_time = std::max({sample.window_time, sample.decoding_time, 1ns});
  const double fast_share = std::clamp(
      kFastWindowFactor * (1 - to_seconds(sample.max_write_time) / to_seconds(total_time)), kMinFastShare, 1.0);
  const std::optional<double> previous_seconds_per_row = std::exchange(slot.last_seconds_per_row, seconds_per_row);
  const double best_seconds_per_row = std::min(seconds_per_row, previous_seconds_per_row.value_or(seconds_per_row));
  const double survivor_seconds_per_row = std::min(
      seconds_per_row * fast_share, std::exchange(slot.last_survivor_seconds_per_row, seconds_per_row * fast_share));
  const Duration max_lifetime = kMaxLifetimeSampleCount * sample_duration_;
  const bool is_write_bound = fast_share < 1;
  // A sample that the target has limited shows only that the survivors deliver at least so much.
  if (previous_seconds_per_row &&
      ((!is_write_bound && !slot.write_bound_time) || survivor_seconds_per_row < survivor_estimate_.seconds_per_row ||
       sample.end_time >= survivor_estimate_.expiry_time)) {
    survivor_estimate_ = {survivor_seconds_per_row, sample.end_time + max_lifetime};
  }
  // Targets of the same windows get the same estimate, and so stay together, unless one would be twice as fast alone.
  if (!is_write_bound || (2 * sample.write_time < sample.max_write_time && fast_share < 0.5)) {
    slot.write_bound_time.reset();
    slot.estimate = {};
  } else if (!slot.write_bound_time) {
    slot.write_bound_time = sample.start_time;
  } else {
    const Duration lifetime = std::min(kLifetimeFactor * (sample.end_time - *slot.write_bound_time), max_lifetime);
    slot.estimate = {best_seconds_per_row, sample.end_time + lifetime};
    slot.early_expiry_time = sample.end_time + lifetime / kLifetimeFactor;
  }
}

double RebuildSpeeds::get_seconds_per_row(std::optional<uint32_t> slot, TimePoint now) const {
  for (const Estimate& estimate : {slot ? slots_[*slot].estimate : Estimate{}, survivor_estimate_}) {
    if (now < estimate.expiry_time) return estimate.seconds_per_row;
  }
  return kUnknownSecondsPerRow;
}

}  // namespace ecvol
