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
            exp_annotations: {summary: "The set on a is degraded; further disk failures tolerated: 1"}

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
