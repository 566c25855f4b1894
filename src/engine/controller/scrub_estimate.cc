#include "engine/controller/scrub_estimate.h"

namespace ecvol {
namespace {

constexpr Duration kSampleInterval = 1s;
// Assumed until the scrub reaches the journals, which it reads with one request in flight.
constexpr uint64_t kTypicalJournalBytesPerSecond = 400'000'000;

struct Sample {
  TimePoint time;
  uint64_t cursor;
  uint64_t verified_row_count;
  uint64_t remaining_journal_bytes;
};

}  // namespace

Task<> ScrubEstimate::sample_progress(const ScrubRecord& record) {
  Context& context = array_.context;
  const auto take_sample = [&] {
    return Sample{get_time(), record.is_started ? record.cursor : 0, context.counters.scrubbed_rows.value.load(),
                  count_remaining_journal_bytes(record)};
  };
  RebuildEstimate row_estimate(array_);
  for (Sample previous = take_sample(); !context.scope.is_stopped();) {
    remaining_journal_bytes_ = previous.remaining_journal_bytes;
    co_await context.scope.sleep_for(kSampleInterval);
    const Sample current = take_sample();
    const auto compute_rate = [&](uint64_t low_bytes, uint64_t high_bytes) {
      const double seconds = to_seconds(std::max(current.time - previous.time, kSampleInterval));
      return static_cast<uint64_t>(static_cast<double>(high_bytes - std::min(low_bytes, high_bytes)) / seconds);
    };
    uint64_t rate = 0;
    if (current.cursor == context.layout.get_row_count()) {
      rate = compute_rate(current.remaining_journal_bytes, previous.remaining_journal_bytes);
      if (rate != 0) eta_seconds_ = divide_rounding_up(current.remaining_journal_bytes, rate);
    } else if (record.is_started) {
      rate = compute_rate(previous.cursor * kBlockSize, current.cursor * kBlockSize);
      eta_seconds_ =
          row_estimate.add_window({0, current.cursor}, current.verified_row_count - previous.verified_row_count) +
          current.remaining_journal_bytes / kTypicalJournalBytesPerSecond;
    }
    bytes_per_second_ = rate;
    previous = current;
  }
}

// The journals are scrubbed in the order of their members.
uint64_t ScrubEstimate::count_remaining_journal_bytes(const ScrubRecord& record) const {
  const Layout& layout = array_.context.layout;
  const uint64_t segment_size = uint64_t{layout.segment_block_count} * kBlockSize;
  uint64_t later_bytes = segment_size * layout.segment_count * layout.get_member_count();
  if (!record.is_started || record.cursor < layout.get_row_count()) return later_bytes;
  for (const uint32_t member : layout.get_all_members()) {
    later_bytes -= segment_size * layout.segment_count;
    if (const uint64_t segment_count = space_.count_pending_segments(member, SegmentJob::kScrub); segment_count != 0)
      return later_bytes + segment_count * segment_size;
  }
  return 0;
}

void ScrubEstimate::add_to_status(ScrubStatus& status) const {
  if (status.state != ScrubState::kIdle) status.remaining_journal_bytes = remaining_journal_bytes_;
  if (status.state == ScrubState::kRunning) status.bytes_per_second = bytes_per_second_;
  if (status.bytes_per_second != 0) status.eta_seconds = eta_seconds_;
}

}  // namespace ecvol
