#include "engine/rebuild/repair_schedule.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

namespace ecvol {
namespace {

using JobList = absl::InlinedVector<RepairJob, 4>;

// Removes the first of `jobs`, and the rebuilds that it can wait for.
JobList take_batch(JobList& jobs, uint64_t row_count) {
  const RepairJob leader = jobs.front();
  jobs.erase(jobs.begin());
  JobList batch = {leader};
  if (leader.is_mirror || leader.next_row == row_count) return batch;
  const double max_seconds =
      static_cast<double>(row_count - leader.next_row) * leader.seconds_per_row * (1 + 1.0 / kJoinDelayDivisor);
  RepairJob slowest = leader;
  for (auto job = jobs.begin(); job != jobs.end();) {
    const RepairJob joined{.next_row = std::min(slowest.next_row, job->next_row),
                           .seconds_per_row = std::max(slowest.seconds_per_row, job->seconds_per_row)};
    if (job->is_mirror || job->next_row > leader.next_row ||
        static_cast<double>(row_count - joined.next_row) * joined.seconds_per_row > max_seconds) {
      ++job;
      continue;
    }
    slowest = joined;
    batch.push_back(*job);
    job = jobs.erase(job);
  }
  return batch;
}

// The rebuilds with the lowest row advance, until they reach the next one of the batch.
RepairAssignment assign_rows(const JobList& batch, uint64_t row_count, uint32_t slot) {
  const uint64_t first_row = std::ranges::min(batch, {}, &RepairJob::next_row).next_row;
  RepairAssignment assignment{.end_row = row_count};
  for (const RepairJob& job : batch) {
    if (job.next_row == first_row) {
      assignment.group.insert(job.slot);
    } else {
      assignment.end_row = std::min(assignment.end_row, job.next_row);
    }
  }
  return first_row < row_count && assignment.group.contains(slot) ? assignment : RepairAssignment{};
}

}  // namespace

RepairAssignment schedule_repair(std::span<const RepairJob> jobs, uint64_t row_count, uint32_t slot) {
  JobList remaining_jobs(jobs.begin(), jobs.end());
  std::ranges::sort(remaining_jobs, {}, [&](const RepairJob& job) {
    const double seconds =
        static_cast<double>(row_count - job.next_row + kDirtyRowWeight * job.dirty_row_count) * job.seconds_per_row;
    return std::tuple(!job.restores_member, seconds, job.slot);
  });
  const bool has_lost_member = std::ranges::any_of(jobs, &RepairJob::restores_member);
  // A catch-up defers no rebuild: that of a disk which keeps disconnecting never ends.
  bool has_earlier_rebuild = false;
  while (!remaining_jobs.empty()) {
    const JobList batch = take_batch(remaining_jobs, row_count);
    const RepairJob& leader = batch.front();
    if (std::ranges::count(batch, slot, &RepairJob::slot) != 0) {
      RepairAssignment assignment = assign_rows(batch, row_count, slot);
      assignment.is_deferred = leader.restores_member ? has_earlier_rebuild : has_lost_member;
      return assignment;
    }
    has_earlier_rebuild |= leader.next_row < row_count;
  }
  return {};
}

}  // namespace ecvol
