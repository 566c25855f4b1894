// Runs a request of a volume's or a snapshot's handle on the volume's executor, and keeps the term alive meanwhile.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "engine/volume/volume_state.h"

namespace ecvol {

template <typename T>
Task<T> run_handle_request(Scope& scope, VolumeState& state, Task<T> request) {
  if (&Executor::get_current() == &state.get_executor()) {
    // The request itself fails if the scope is stopped.
    SharedEntry& scope_entry = state.get_scope_entry();
    scope_entry.add_user();
    const absl::Cleanup leave = [&] { scope_entry.remove_user(); };
    co_return co_await request;
  }
  const auto scope_entry = scope.get_tasks().enter();
  if (scope.is_stopped()) co_return absl::AbortedError("the controller is no longer active");
  co_return co_await run_on(state.get_executor(), std::move(request));
}

}  // namespace ecvol
