// Runs a request of a volume's or a snapshot's handle on the volume's executor, and keeps the term alive meanwhile.
#pragma once

#include "engine/volume/volume_state.h"

namespace ecvol {

template <typename T>
Task<T> run_handle_request(Scope& scope, VolumeState& state, Task<T> request) {
  Executor& origin = Executor::get_current();
  const bool changes_executor = &origin != &state.get_executor();
  if (changes_executor) {
    if (scope.is_stopped()) co_return absl::AbortedError("the controller is no longer active");
    co_await switch_to(state.get_executor());
  }
  // The request itself fails if the scope is stopped. Its handle keeps `state` alive.
  SharedEntry& scope_entry = state.get_scope_entry();
  scope_entry.add_user();
  T result = co_await request;
  scope_entry.remove_user();
  if (changes_executor) co_await switch_to(origin);
  co_return result;
}

}  // namespace ecvol
