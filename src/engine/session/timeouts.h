// The durations that the engine derives from the configured ones.
#pragma once

#include <algorithm>

#include "engine/format/options.h"

namespace ecvol {

struct Timeouts {
  explicit Timeouts(const EngineOptions& options)
      : silence_check_interval(options.absence_timeout / 4),
        stuck_request_timeout(4 * options.absence_timeout),
        failed_read_retry_interval(16 * options.absence_timeout),
        failed_read_history_duration(64 * options.absence_timeout),
        outage_margin(options.io_timeout / 4),
        expiry_check_interval(options.io_timeout / 450),
        supervision_interval(options.absence_timeout / 4),
        min_reconnect_delay(options.lease_duration / 64),
        max_reconnect_delay(options.lease_duration / 4),
        max_flapping_delay(options.absence_timeout + 2 * options.reconnect_grace),
        stable_session_duration(4 * options.absence_timeout),
        takeover_reconnect_timeout(options.lease_duration / 4),
        max_responsive_lag(options.absence_timeout / 2),
        eviction_lag(3 * options.absence_timeout / 2),
        urgent_eviction_lag(options.absence_timeout / 5),
        lag_check_interval(options.absence_timeout / 20),
        disk_wait_sample_interval(options.absence_timeout / 40),
        switch_confirmation_delay(options.lease_duration / 4),
        switch_timeout(4 * options.io_timeout),
        switch_hold_duration(2 * options.io_timeout / 3),
        switch_hold_interval(4 * options.io_timeout),
        copy_target_timeout(std::max(options.spare_timeout, options.absence_timeout)),
        spare_poll_interval(std::clamp<Duration>(options.spare_timeout / 4, 10ms, 1s)),
        spare_retry_delay(4 * options.absence_timeout),
        spare_probe_interval(options.lease_duration / 5),
        heartbeat_interval(options.lease_duration / 5),
        usable_lease_duration(options.lease_duration * 49 / 50),
        standby_poll_interval(options.lease_duration / 16),
        relaxed_poll_interval(options.lease_duration / 3),
        takeover_step(2 * options.lease_duration / 5),
        hand_over_timeout(4 * options.lease_duration),
        slow_probe_duration(options.lease_duration / 4),
        stale_probe_duration(options.lease_duration / 2),
        recent_heartbeat_duration(options.lease_duration / 3),
        duplicate_probe_interval(4 * options.absence_timeout),
        first_checkpoint_timeout(2 * options.absence_timeout),
        redundant_read_timeout(options.absence_timeout / 8),
        drain_timeout(4 * options.io_timeout),
        consent_timeout(5 * options.io_timeout / 2),
        stop_zeroing_timeout(options.io_timeout / 4),
        commit_allowance(options.io_timeout / 2),
        late_request_duration(options.io_timeout / 10),
        zero_admission_timeout(options.io_timeout / 4),
        max_zeroing_step_duration(options.absence_timeout / 8),
        bad_block_retry_timeout(options.io_timeout / 2),
        placeholder_delay(2 * options.io_timeout),
        irreversible_loss_delay(std::max(placeholder_delay, 5 * options.spare_timeout)),
        max_repair_retry_interval(16 * options.absence_timeout),
        min_repair_pass_interval(options.absence_timeout / 2) {}

  Duration silence_check_interval;
  // For a request or a connection that a disk passes over while it answers later requests.
  Duration stuck_request_timeout;
  // The mean time between the retries of a disk's blocks whose reads hang or end the session.
  Duration failed_read_retry_interval;
  // For which a disk's failed and slow reads affect the judgement of its later ones.
  Duration failed_read_history_duration;
  // A blocked request fails this much early, because the client's bound (P4) includes the payload's transfer.
  Duration outage_margin;
  Duration expiry_check_interval;  // From then on, a request tests this often whether it is blocked.
  Duration supervision_interval;   // While every member is in sync.

  Duration min_reconnect_delay;
  Duration max_reconnect_delay;      // After failed attempts. A standby waits four times as long.
  Duration max_flapping_delay;       // After short sessions. It exceeds the grace, so that the absence is recorded.
  Duration stable_session_duration;  // A longer session resets the reconnect delay.
  // Recovery waits this long for a member whose first attempt another standby may have preempted.
  Duration takeover_reconnect_timeout;

  // A member whose home writes lag by `eviction_lag` is left out if k others stay below `max_responsive_lag`, and if
  // its disk causes the lag.
  Duration max_responsive_lag;
  Duration eviction_lag;
  Duration urgent_eviction_lag;  // Applies while the journal is half full.
  Duration lag_check_interval;
  Duration disk_wait_sample_interval;  // A disk that answers within this time causes no wait.

  Duration switch_confirmation_delay;  // Until the source of a copy is asked to confirm the switch.
  Duration switch_timeout;             // Requests wait this long for a switch whose disks keep answering.
  Duration switch_hold_duration;  // Writes wait this long for the source of a copy to drain, if its disks are fast.
  Duration switch_hold_interval;  // After a hold that has not shrunk the backlog.
  Duration copy_target_timeout;   // The target needs time to connect, however short the spare timeout is.

  Duration spare_poll_interval;
  Duration spare_retry_delay;     // After a spare has failed a probe or a claim.
  Duration spare_probe_interval;  // As often as an idle member is written, so that other sets see that it is in use.

  Duration heartbeat_interval;
  Duration usable_lease_duration;  // The margin covers the drift between two controllers' clocks.
  Duration standby_poll_interval;
  Duration relaxed_poll_interval;  // Of a light standby while the heartbeats are steady. Each poll sees a new one.
  Duration takeover_step;          // A standby waits this long for each one that precedes it.
  Duration hand_over_timeout;      // A controller that has handed the set over waits this long for a successor.
  Duration slow_probe_duration;    // A takeover does not wait for a disk whose superblock read takes longer,
  Duration stale_probe_duration;   // nor for one whose last completed read is older than this.
  Duration recent_heartbeat_duration;
  Duration duplicate_probe_interval;

  Duration first_checkpoint_timeout;  // Then a recovery checks whether too few members are connected.
  Duration redundant_read_timeout;    // For further members' blocks of a row that is already decodable.
  Duration drain_timeout;
  Duration consent_timeout;       // For the recovery and the checkpoint that make an accepted loss final.
  Duration stop_zeroing_timeout;  // Then a stop no longer waits for a large amount of zeroing.

  Duration commit_allowance;        // The part of the I/O timeout that a change needs for one commit.
  Duration late_request_duration;   // A large request that is older runs more of its parts at once.
  Duration zero_admission_timeout;  // Then zeros no longer wait for their budget.
  Duration max_zeroing_step_duration;
  Duration bad_block_retry_timeout;    // A read of a bad block waits this long for a window to read its row again.
  Duration placeholder_delay;          // An undecodable row waits this long for its unreadable blocks.
  Duration irreversible_loss_delay;    // It waits this long if no checksum entry can undo the loss.
  Duration max_repair_retry_interval;  // They are still read again this often.
  Duration min_repair_pass_interval;
};

}  // namespace ecvol
