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
          runbook: /usr/share/doc/ecvol/docs/runbook.md#replace-a-disk
      - alert: EcvolNoRedundancy
        expr: ecvol_set_tolerated_failures == 0 unless ignoring(state) ecvol_set_state{state="unavailable"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The set on {{ $labels.instance }} tolerates no further disk failure"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#two-disks-down
      - alert: EcvolUnavailable
        expr: ecvol_set_state{state="unavailable"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Requests to the set on {{ $labels.instance }} fail"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#more-than-p-disks-down
      - alert: EcvolNoActiveController
        expr: max by (set_uuid) (ecvol_controller_info * ignoring(set_uuid, version) group_left ecvol_controller_active) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No monitored controller serves set '{{ $labels.set_uuid }}'"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#controller-failover
      - alert: EcvolControllerDown
        expr: up{job="ecvol"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The controller on {{ $labels.instance }} does not answer"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-dead-or-rebooting-server
      - alert: EcvolBadBlocks
        expr: ecvol_set_bad_blocks > 0
        labels: {severity: critical}
        annotations:
          summary: "The set on {{ $labels.instance }} has unreadable blocks: {{ $value }}"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#bad-blocks
      - alert: EcvolSnapshotsExpired
        expr: ecvol_set_expired_snapshots > 0
        labels: {severity: warning}
        annotations:
          summary: "The set on {{ $labels.instance }} has expired snapshots: {{ $value }}"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-full-set
      - alert: EcvolSnapshotsUnprotected
        expr: ecvol_set_unprotected_volumes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The set on {{ $labels.instance }} lacks space for the snapshots of volumes: {{ $value }}"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-full-set
      - alert: EcvolRebuildStalled
        expr: ecvol_rebuild_size_bytes > 0 and changes(ecvol_rebuild_checkpoint_bytes[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The rebuild of member {{ $labels.index }} on {{ $labels.instance }} makes no progress"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#replace-a-disk
      - alert: EcvolScrubOverdue
        # Before the first scrub, the time counts from the controller's start.
        expr: >-
          time() - (ecvol_scrub_start_timestamp_seconds > 0
          or ecvol_controller_start_timestamp_seconds and ecvol_scrub_start_timestamp_seconds) > 40 * 86400
        labels: {severity: warning}
        annotations:
          summary: "No scrub has started on {{ $labels.instance }} for 40 days"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#routine-work
      - alert: EcvolMediaErrors
        expr: increase(ecvol_member_media_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.index }} on {{ $labels.instance }} had media errors in the last hour"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-failing-disk
      - alert: EcvolReloadFailed
        expr: ecvol_configuration_loaded == 0
        labels: {severity: warning}
        annotations:
          summary: "The controller on {{ $labels.instance }} refused its configuration, and would not restart with it"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#routine-work
      - alert: EcvolRequestsFailing
        expr: sum by (instance, volume) (increase(ecvol_volume_errors_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Requests to volume {{ $labels.volume }} on {{ $labels.instance }} fail"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#runbook
      - alert: EcvolCatalogDamaged
        expr: ecvol_set_catalog_damaged == 1
        labels: {severity: critical}
        annotations:
          summary: "The catalog of the set on {{ $labels.instance }} is damaged"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#damaged-catalog
      - alert: EcvolMemberDisconnects
        expr: increase(ecvol_member_disconnects_total[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.index }} on {{ $labels.instance }} keeps disconnecting"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-hung-disk
      - alert: EcvolMemberSlow
        expr: ecvol_member_slow == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.index }} on {{ $labels.instance }} is far slower than the others"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-slow-set
      - alert: EcvolMemberFailing
        expr: ecvol_member_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.index }} on {{ $labels.instance }} is failing"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-failing-disk
      - alert: EcvolChecksumErrors
        expr: increase(ecvol_member_checksum_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.index }} on {{ $labels.instance }} returned corrupt blocks in the last hour"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-disk-that-returns-wrong-data
      - alert: EcvolBacklogGrowing
        expr: >-
          ecvol_destage_backlog_bytes > 64 * 2^20 and deriv(ecvol_destage_backlog_bytes[5m]) > 0
          and resets(ecvol_destage_backlog_bytes[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The destage backlog on {{ $labels.instance }} only grows"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-slow-set
      - alert: EcvolRebuildSlow
        expr: ecvol_rebuild_remaining_seconds > 24 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The rebuild of member {{ $labels.index }} on {{ $labels.instance }} needs more than a day"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-slow-set
      - alert: EcvolSpareUnusable
        expr: ecvol_spare_usable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Spare {{ $labels.address }} on {{ $labels.instance }} is unusable"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#replace-a-disk
      - alert: EcvolSpareMissing
        # Another controller of the set may have seen the spare.
        expr: >-
          (ecvol_set_spare_disks == 0) * on(instance) group_left(set_uuid) ecvol_controller_info
          and on(set_uuid)
          (max_over_time(ecvol_set_spare_disks[7d]) > 0) * on(instance) group_left(set_uuid) ecvol_controller_info
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The set on {{ $labels.instance }} has no spare left"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#replace-a-disk
      - alert: EcvolChecksumsMissing
        expr: ecvol_checksum_state{state=~"no_table|recomputing"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Blocks of the set on {{ $labels.instance }} have no checksums ({{ $labels.state }})"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#runbook
      - alert: EcvolCapacityLow
        expr: (ecvol_set_free_bytes + ecvol_set_freeing_bytes) / ecvol_set_capacity_bytes < 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The set on {{ $labels.instance }} has less than 5% of its capacity free"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-full-set
      - alert: EcvolDuplicateDisk
        expr: ecvol_set_duplicate_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A copy of a member is attached to {{ $labels.instance }}"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#copy-or-move-a-set
      - alert: EcvolBackupFailed
        # The volume's next backup with that label ends it too.
        expr: time() - ecvol_backup_failure_timestamp_seconds < 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The last backup '{{ $labels.label }}' of volume {{ $labels.volume }} on {{ $labels.instance }} has failed"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-failed-backup
      - alert: EcvolBackupOverdue
        expr: time() - ecvol_backup_timestamp_seconds > 36 * 3600
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.volume }} on {{ $labels.instance }} has no backup '{{ $labels.label }}' of the last 36 hours"
          runbook: /usr/share/doc/ecvol/docs/runbook.md#a-failed-backup
