// Statuses for the tests of the admin API, the daemon and the command line.
#pragma once

#include <fmt/core.h>

#include "engine/controller/set_status.h"

namespace ecvol {

// A 4+2 set.
inline SetStatus make_healthy_status() {
  SetStatus status{.state = SetState::kHealthy,
                   .is_active = true,
                   .set_uuid = "0f1e2d3c-0000-4000-8000-000000000001",
                   .term = 3,
                   .data_count = 4,
                   .parity_count = 2,
                   .tolerated_failure_count = 2,
                   .capacity_bytes = 16 * kGiB,
                   .free_bytes = 4 * kGiB,
                   .volume_count = 7,
                   .pacer_limit = "disks",
                   .counters = {{"hedged_reads", 5}}};
  for (uint32_t index = 0; index < 6; ++index) {
    status.members.push_back({.index = index,
                              .address = fmt::format("/dev/example{}", index),
                              .state = MemberState::kInSync,
                              .is_reachable = true});
  }
  return status;
}

inline void lose_member(SetStatus& status, uint32_t index) {
  status.state = SetState::kDegraded;
  --status.tolerated_failure_count;
  status.members[index].state = MemberState::kAbsent;
  status.members[index].is_reachable = false;
  status.members[index].reason = "connection refused";
}

// Member 3 is a quarter rebuilt.
inline SetStatus make_rebuilding_status() {
  SetStatus status = make_healthy_status();
  status.state = SetState::kRebuilding;
  status.tolerated_failure_count = 1;
  status.pacer_limit = "latency";
  status.members[3].state = MemberState::kRebuilding;
  status.members[3].rebuild = {.total_bytes = 4 * kGiB,
                               .cursor_bytes = kGiB,
                               .checkpoint_bytes = 1000 * kMiB,
                               .bytes_per_second = 2'200'000'000,
                               .eta_seconds = 75};
  return status;
}

}  // namespace ecvol
