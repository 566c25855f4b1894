# promtool test rules packaging/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: severity follows the remaining redundancy
    interval: 1m
    input_series:
      - {series: 'ecvol_set_parity_disks{instance="a"}', values: 2x20}
      - {series: 'ecvol_set_tolerated_failures{instance="a"}', values: 2x4 1x4 0x9}
      - {series: 'ecvol_set_state{instance="a", state="unavailable"}', values: 0x14 1x4}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="EcvolDegraded", severity="warning"}', value: 1}]
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="EcvolNoRedundancy", severity="critical"}', value: 1}]
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples: [{labels: '{alertname="EcvolUnavailable", severity="critical"}', value: 1}]
    alert_rule_test:
      - alertname: EcvolDegraded
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The set on a is degraded; further disk failures tolerated: 1"
              runbook: /usr/share/doc/ecvol/docs/runbook.md#replace-a-disk

  - name: a standby is in order while its set has an active controller
    interval: 1m
    input_series:
      - {series: 'ecvol_controller_info{instance="a", set_uuid="s", version="1"}', values: 1x4 stale}
      - {series: 'ecvol_controller_active{instance="a"}', values: 1x4 stale}
      - {series: 'up{instance="a", job="ecvol"}', values: 1x4 0x5}
      - {series: 'ecvol_controller_info{instance="b", set_uuid="s", version="1"}', values: 1x10}
      - {series: 'ecvol_controller_active{instance="b"}', values: 0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="EcvolNoActiveController"}', value: 1}
          - {labels: '{alertname="EcvolControllerDown"}', value: 1}

  - name: only a rebuild whose checkpoint stands still is stalled
    interval: 1m
    input_series:
      - {series: 'ecvol_rebuild_size_bytes{index="0"}', values: 0x20}
      - {series: 'ecvol_rebuild_checkpoint_bytes{index="0"}', values: 0x20}
      - {series: 'ecvol_rebuild_size_bytes{index="1"}', values: 100x20}
      - {series: 'ecvol_rebuild_checkpoint_bytes{index="1"}', values: 0+1x20}
      - {series: 'ecvol_rebuild_size_bytes{index="2"}', values: 100x20}
      - {series: 'ecvol_rebuild_checkpoint_bytes{index="2"}', values: 0+1x4 4x15}
    promql_expr_test:
      - expr: count by (alertname, index) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{alertname="EcvolRebuildStalled", index="2"}', value: 1}]

  - name: expired and unprotected snapshots
    interval: 1m
    input_series:
      - {series: 'ecvol_set_expired_snapshots{instance="a"}', values: 0x4 1x10}
      - {series: 'ecvol_set_unprotected_volumes{instance="a"}', values: 0x4 2x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="EcvolSnapshotsExpired"}', value: 1}
          - {labels: '{alertname="EcvolSnapshotsUnprotected"}', value: 1}

  - name: bad blocks, media errors and a failed reload
    interval: 1m
    input_series:
      - {series: 'ecvol_set_bad_blocks{instance="a"}', values: 0x4 3x5}
      - {series: 'ecvol_member_media_errors_total{instance="a", index="1"}', values: 7x4 8x5}
      - {series: 'ecvol_configuration_loaded{instance="a"}', values: 1x4 0x5}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="EcvolBadBlocks"}', value: 1}
          - {labels: '{alertname="EcvolMediaErrors"}', value: 1}
          - {labels: '{alertname="EcvolReloadFailed"}', value: 1}

  # The test's clock starts at zero, so a negative timestamp is in the past.
  - name: a scrub is overdue on an active controller only
    interval: 1m
    input_series:
      - {series: 'ecvol_controller_start_timestamp_seconds{instance="never-scrubbed"}', values: -4000000x5}
      - {series: 'ecvol_scrub_start_timestamp_seconds{instance="never-scrubbed"}', values: 0x5}
      - {series: 'ecvol_controller_start_timestamp_seconds{instance="scrubbed"}', values: -4000000x5}
      - {series: 'ecvol_scrub_start_timestamp_seconds{instance="scrubbed"}', values: 1x5}
      - {series: 'ecvol_controller_start_timestamp_seconds{instance="new"}', values: 1x5}
      - {series: 'ecvol_scrub_start_timestamp_seconds{instance="new"}', values: 0x5}
      - {series: 'ecvol_controller_start_timestamp_seconds{instance="standby"}', values: -4000000x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="EcvolScrubOverdue", instance="never-scrubbed"}', value: 1}]

  - name: only the failing volume and the faulty members are named
    interval: 1m
    input_series:
      - {series: 'ecvol_volume_errors_total{volume="old", operation="read"}', values: 9x20}
      - {series: 'ecvol_volume_errors_total{volume="db", operation="write"}', values: 0x9 1+1x10}
      - {series: 'ecvol_member_disconnects_total{index="0"}', values: 0x9 1x10}
      - {series: 'ecvol_member_disconnects_total{index="1"}', values: 0x9 1+1x10}
      - {series: 'ecvol_member_slow{index="2"}', values: 0x12 1 0x6}
      - {series: 'ecvol_member_slow{index="3"}', values: 0x9 1x10}
      - {series: 'ecvol_member_failing{index="3"}', values: 0x9 1x10}
      - {series: 'ecvol_member_checksum_errors_total{index="4"}', values: 5x20}
      - {series: 'ecvol_member_checksum_errors_total{index="5"}', values: 5x9 6x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname, index, volume) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="EcvolRequestsFailing", volume="db"}', value: 1}
          - {labels: '{alertname="EcvolMemberDisconnects", index="1"}', value: 1}
          - {labels: '{alertname="EcvolMemberSlow", index="3"}', value: 1}
          - {labels: '{alertname="EcvolMemberFailing", index="3"}', value: 1}
          - {labels: '{alertname="EcvolChecksumErrors", index="5"}', value: 1}

  - name: a backlog that is large but also shrinks is in order
    interval: 1m
    input_series:
      - {series: 'ecvol_destage_backlog_bytes{instance="busy"}', values: 2e8 4e8 3e8 5e8 4e8 6e8 5e8 7e8 6e8 8e8 7e8 9e8}
      - {series: 'ecvol_destage_backlog_bytes{instance="steady"}', values: 200000000x11}
      - {series: 'ecvol_destage_backlog_bytes{instance="growing"}', values: 100000000+20000000x11}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="EcvolBacklogGrowing", instance="growing"}', value: 1}]

  - name: a spare is missing only where there was one, also after a failover, and space that is being freed counts as free
    interval: 1m
    input_series:
      - {series: 'ecvol_set_spare_disks{instance="never"}', values: 0x80}
      - {series: 'ecvol_set_spare_disks{instance="used"}', values: 1x5 0x74}
      - {series: 'ecvol_set_spare_disks{instance="deposed"}', values: 1x3 stale}
      - {series: 'ecvol_set_spare_disks{instance="successor"}', values: _x4 0x76}
      - {series: 'ecvol_controller_info{instance="never", set_uuid="a"}', values: 1x80}
      - {series: 'ecvol_controller_info{instance="used", set_uuid="b"}', values: 1x80}
      - {series: 'ecvol_controller_info{instance="deposed", set_uuid="c"}', values: 1x80}
      - {series: 'ecvol_controller_info{instance="successor", set_uuid="c"}', values: 1x80}
      - {series: 'ecvol_spare_usable{instance="dead", address="x"}', values: 1x5 0x74}
      - {series: 'ecvol_set_capacity_bytes{instance="full"}', values: 100x80}
      - {series: 'ecvol_set_free_bytes{instance="full"}', values: 50x5 4x74}
      - {series: 'ecvol_set_freeing_bytes{instance="full"}', values: 0x80}
      - {series: 'ecvol_set_capacity_bytes{instance="freeing"}', values: 100x80}
      - {series: 'ecvol_set_free_bytes{instance="freeing"}', values: 4x80}
      - {series: 'ecvol_set_freeing_bytes{instance="freeing"}', values: 20x80}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="EcvolSpareMissing", instance="used"}', value: 1}
          - {labels: '{alertname="EcvolSpareMissing", instance="successor"}', value: 1}
          - {labels: '{alertname="EcvolSpareUnusable", instance="dead"}', value: 1}
          - {labels: '{alertname="EcvolCapacityLow", instance="full"}', value: 1}

  - name: lost checksums raise an alert, and the first computation of an upgraded set does not
    interval: 1m
    input_series:
      - {series: 'ecvol_checksum_state{instance="full", state="no_table"}', values: 1x20}
      - {series: 'ecvol_checksum_state{instance="damaged", state="recomputing"}', values: 1x20}
      - {series: 'ecvol_checksum_state{instance="upgraded", state="computing"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="EcvolChecksumsMissing", instance="full"}', value: 1}
          - {labels: '{alertname="EcvolChecksumsMissing", instance="damaged"}', value: 1}

  - name: a slow rebuild, a damaged catalog and a duplicate disk
    interval: 1m
    input_series:
      - {series: 'ecvol_rebuild_remaining_seconds{index="0"}', values: 3600x40}
      - {series: 'ecvol_rebuild_remaining_seconds{index="1"}', values: 0x4 208800x35}
      - {series: 'ecvol_set_catalog_damaged', values: 0x4 1x35}
      - {series: 'ecvol_set_duplicate_disks', values: 0x4 1x35}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname, index) (ALERTS{alertstate="firing"})
        eval_time: 38m
        exp_samples:
          - {labels: '{alertname="EcvolRebuildSlow", index="1"}', value: 1}
          - {labels: '{alertname="EcvolCatalogDamaged"}', value: 1}
          - {labels: '{alertname="EcvolDuplicateDisk"}', value: 1}

  - name: a failed backup fires at once, and a missing one after 36 hours
    interval: 1m
    input_series:
      - {series: 'ecvol_backup_timestamp_seconds{instance="a", volume="db", label="backup"}', values: 0x3600}
      - {series: 'ecvol_backup_failure_timestamp_seconds{instance="a", volume="db", label="backup"}', values: _x60 3600x3540}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
      - expr: count by (alertname, volume) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples: [{labels: '{alertname="EcvolBackupFailed", volume="db"}', value: 1}]
      - expr: count by (alertname, volume) (ALERTS{alertstate="firing"})
        eval_time: 50h
        exp_samples: [{labels: '{alertname="EcvolBackupOverdue", volume="db"}', value: 1}]
