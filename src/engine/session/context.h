// What every component of an active controller shares.
#pragma once

#include <array>
#include <atomic>
#include <map>

#include "base/event.h"
#include "base/scope.h"
#include "engine/format/erasure_code.h"
#include "engine/format/superblock.h"
#include "engine/session/loss_consent.h"
#include "engine/session/timeouts.h"

namespace ecvol {

// clang-format off
#define ECVOL_COUNTERS(COUNTER)                                                                                        \
  COUNTER(takeovers) COUNTER(depositions) COUNTER(checkpoints) COUNTER(disconnects) COUNTER(absences)                  \
  COUNTER(stale_disks) COUNTER(empty_disks) COUNTER(moved_disks) COUNTER(replacements) COUNTER(spare_activations)      \
  COUNTER(completed_copies) COUNTER(resynchronizations) COUNTER(state_log_compactions) COUNTER(state_log_overflows)    \
  COUNTER(mirrored_records) COUNTER(wide_records) COUNTER(surplus_reads) COUNTER(offloaded_records) COUNTER(resent_fragments) COUNTER(journal_space_waits)               \
  COUNTER(recovery_waits) COUNTER(recovered_records) COUNTER(decoded_records) COUNTER(copied_records)                  \
  COUNTER(replayed_intents) COUNTER(discarded_partial_requests) COUNTER(throttled_writes) COUNTER(partial_block_writes) \
  COUNTER(request_timeouts) COUNTER(hedged_reads) COUNTER(decoded_reads) COUNTER(media_errors)                         \
  COUNTER(read_modify_write_rows) COUNTER(reconstruct_write_rows) COUNTER(full_rows) COUNTER(fenced_rows)              \
  COUNTER(deferred_rows) COUNTER(repeated_home_writes) COUNTER(omitted_home_writes) COUNTER(rebuilt_rows)              \
  COUNTER(zeroed_rows) COUNTER(caught_up_rows) COUNTER(scrubbed_rows) COUNTER(corrupt_rows) COUNTER(undecodable_rows)  \
  COUNTER(allocated_extents) COUNTER(freed_extents) COUNTER(evictions) COUNTER(table_block_reads)                    \
  COUNTER(checksum_log_rows) COUNTER(checksum_log_waits) COUNTER(compaction_records) \
  COUNTER(merged_regions) COUNTER(remotely_decoded_rows) COUNTER(rejournaled_blocks) COUNTER(witnessed_rows)                   \
  COUNTER(recovered_witnessed_rows) COUNTER(reread_witnessed_rows) COUNTER(unsolved_parities) COUNTER(undetermined_rows)
// clang-format on

// Thread-safe counts of events. Tenant paths add to them once per batch or on rare paths.
struct Counters {
  struct alignas(64) Counter {
    void add(uint64_t amount = 1) { value.fetch_add(amount, std::memory_order_relaxed); }
    std::atomic<uint64_t> value = 0;
  };

#define ECVOL_DECLARE_COUNTER(name) Counter name;
  ECVOL_COUNTERS(ECVOL_DECLARE_COUNTER)
#undef ECVOL_DECLARE_COUNTER

  std::map<std::string, uint64_t> get_values() const {
#define ECVOL_READ_COUNTER(name) {#name, (name).value.load(std::memory_order_relaxed)},
    return {ECVOL_COUNTERS(ECVOL_READ_COUNTER)};
#undef ECVOL_READ_COUNTER
  }
};

// Lives for one term. The scope stops when the controller stops or is deposed.
struct Context {
  Context(const Layout& set_layout, const EngineOptions& engine_options, uint64_t controller_term,
          Counters& shared_counters, EventHandler handler, Bytes hash_secret = {})
      : layout(set_layout),
        options(engine_options),
        timeouts(options),
        term(controller_term),
        code(layout.data_count, layout.parity_count),
        hash(hash_secret),
        counters(shared_counters),
        event_handler(std::move(handler)) {}

  template <typename... Arguments>
  void emit_event(EventSeverity severity, const char* type, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) const {
    event_handler({severity, type, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }
  TimePoint get_io_deadline() const { return get_time() + options.io_timeout; }
  // The error of a wait that ended early: kAborted if the scope is stopped, otherwise a timeout that names `subject`.
  Status make_wait_error(std::string_view subject) const {
    if (scope.is_stopped()) return make_error(ErrorCode::kAborted, "the controller is no longer active");
    counters.request_timeouts.add();
    return make_error(ErrorCode::kUnavailable, "timeout while waiting for {}", subject);
  }

  const Layout layout;
  const EngineOptions options;
  const Timeouts timeouts;
  const uint64_t term;
  const ErasureCode code;
  const KeyedHash hash;
  Counters& counters;
  const EventHandler event_handler;
  LossConsent loss_consent;
  Scope scope;
};

}  // namespace ecvol
