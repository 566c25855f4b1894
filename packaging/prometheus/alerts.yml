# Alert rules for ecvold's /metrics. They expect the scrape job to be named "ecvol".
# Only the active controller exports the set's figures, so a standby raises none of the set's alerts.
groups:
  - name: ecvol
    rules:
      - alert: EcvolDegraded
        expr: 0 < ecvol_set_tolerated_failures < ecvol_set_parity_disks
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The set on {{ $labels.instance }} is degraded; further disk failures tolerated: {{ $value }}"
      - alert: EcvolNoRedundancy
        expr: ecvol_set_tolerated_failures == 0 unless ignoring(state) ecvol_set_state{state="unavailable"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The set on {{ $labels.instance }} tolerates no further disk failure"
      - alert: EcvolUnavailable
        expr: ecvol_set_state{state="unavailable"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Requests to the set on {{ $labels.instance }} fail"
      - alert: EcvolNoActiveController
        expr: max by (set_uuid) (ecvol_controller_info * ignoring(set_uuid, version) group_left ecvol_controller_active) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No monitored controller serves set '{{ $labels.set_uuid }}'"
      - alert: EcvolControllerDown
        expr: up{job="ecvol"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The controller on {{ $labels.instance }} does not answer"
      - alert: EcvolBadBlocks
        expr: ecvol_set_bad_blocks > 0
        labels: {severity: critical}
        annotations:
          summary: "The set on {{ $labels.instance }} has unreadable blocks: {{ $value }}"
      - alert: EcvolRebuildStalled
        expr: ecvol_rebuild_size_bytes > 0 and changes(ecvol_rebuild_checkpoint_bytes[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The rebuild of member {{ $labels.index }} on {{ $labels.instance }} makes no progress"
      - alert: EcvolScrubOverdue
        # Before the first scrub, the time counts from the controller's start.
        expr: >-
          time() - (ecvol_scrub_start_timestamp_seconds > 0
          or ecvol_controller_start_timestamp_seconds and ecvol_scrub_start_timestamp_seconds) > 40 * 86400
        labels: {severity: warning}
        annotations:
          summary: "No scrub has started on {{ $labels.instance }} for 40 days"
      - alert: EcvolMediaErrors
        expr: increase(ecvol_member_media_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.index }} on {{ $labels.instance }} had media errors in the last hour"
      - alert: EcvolReloadFailed
        expr: ecvol_configuration_loaded == 0
        labels: {severity: warning}
        annotations:
          summary: "The controller on {{ $labels.instance }} refused its configuration, and would not restart with it"
