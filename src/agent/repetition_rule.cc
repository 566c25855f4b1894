#include "agent/repetition_rule.h"

namespace ecvol::agent {
namespace {

// The rates of two clocks differ by at most 2%.
constexpr int kClockDriftDivisor = 50;

Duration get_max_drift(Duration duration) {
  return duration / kClockDriftDivisor;
}

}  // namespace

RepetitionVerdict judge_written_part(bool has_written_data, uint32_t state, const RepetitionTimes& times) {
  if (has_written_data) return RepetitionVerdict::kSucceed;
  const std::optional<nbd::OverwriteAge> overwrite = nbd::decode_overwrite_state(state);
  if (!overwrite) return RepetitionVerdict::kRepeat;
  const Duration min_age = overwrite->cutoff_age;
  if (times.write_time > times.answer_time - min_age + get_max_drift(min_age)) return RepetitionVerdict::kRepeat;
  const Duration max_age = min_age + nbd::kOverwriteAgeUnit;
  const BootTime min_overwrite_time =
      times.query_time - max_age + nbd::kMinOverwriteDelay - get_max_drift(max_age - nbd::kMinOverwriteDelay);
  return overwrite->is_certain && times.write_time < min_overwrite_time ? RepetitionVerdict::kSucceed
                                                                        : RepetitionVerdict::kFail;
}

}  // namespace ecvol::agent
