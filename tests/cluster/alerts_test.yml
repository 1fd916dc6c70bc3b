rule_files: [../../packaging/alerts.yml]
evaluation_interval: 30s
tests:
  - name: all is well for five minutes, then b stops following and c goes down, then b too
    interval: 30s
    input_series:
      - {series: 'up{job="tieline",instance="a"}', values: 1x40}
      - {series: 'up{job="tieline",instance="b"}', values: 1x20 0x19}
      - {series: 'up{job="tieline",instance="c"}', values: 1x10 0x29}
      - {series: 'tieline_ready{instance="a"}', values: 1x40}
      - {series: 'tieline_ready{instance="b"}', values: 1x20 stale}
      - {series: 'tieline_ready{instance="c"}', values: 1x10 stale}
      - {series: 'tieline_ledger_position{instance="a"}', values: 1+1x20 21x19}
      - {series: 'tieline_ledger_position{instance="b"}', values: 1+1x10 11x9 stale}
      - {series: 'tieline_snapshots_published_total{instance="a"}', values: 1+1x20 21x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TielineReplicaLagging",instance="b"}', value: 1}
          - {labels: '{alertname="TielineReplicaNotServing",instance="c"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TielineNoMajority"}', value: 1}
          - {labels: '{alertname="TielineNothingPublished"}', value: 1}
  - name: a's disk has nine days left, b's is not seen to fill, c's has one day and its archive is gone
    interval: 1m
    input_series:
      - {series: 'tieline_disk_left_seconds{instance="a"}', values: 777600x60}
      - {series: 'tieline_disk_left_seconds{instance="b"}', values: 9e99x60}
      - {series: 'tieline_disk_left_seconds{instance="c"}', values: 9e99x30 86400x29}
      - {series: 'tieline_archive_out_of_reach{instance="a"}', values: 0x60}
      - {series: 'tieline_archive_out_of_reach{instance="c"}', values: 1x60}
    alert_rule_test:
      - alertname: TielineDiskFilling
        eval_time: 45m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The disk of a has 9.0 days left. Run `tieline archive`."}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance=~"b|c"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TielineArchiveOutOfReach",instance="c"}', value: 1}
          - {labels: '{alertname="TielineDiskAlmostFull",instance="c"}', value: 1}
  - name: a has a wrong clock and one failed handshake, and b's handshakes keep failing
    interval: 30s
    input_series:
      - {series: 'tieline_clock_offset_seconds{instance="a"}', values: -45x20}
      - {series: 'tieline_clock_offset_seconds{instance="b"}', values: 0.2x20}
      - {series: 'tieline_failed_peer_handshakes_total{instance="a"}', values: 0x14 1x5}
      - {series: 'tieline_failed_peer_handshakes_total{instance="b"}', values: 0+150x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TielineClockWrong",instance="a"}', value: 1}
          - {labels: '{alertname="TielineHandshakesFailing",instance="b"}', value: 1}
  - name: b finds a ledger that contradicts its own
    interval: 30s
    input_series:
      - {series: 'tieline_other_histories{instance="a"}', values: 0x10}
      - {series: 'tieline_other_histories{instance="b"}', values: 0x4 6x5}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TielineDifferentHistory"}', eval_time: 2m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="TielineDifferentHistory",alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{instance="b"}', value: 1}
  - name: solutions are lost, which is told for an hour, and not again when a replica restarts
    interval: 10m
    input_series:
      - {series: 'tieline_lost_solutions{instance="a"}', values: 0x11 7x11 0 7x11}
      - {series: 'tieline_lost_files{instance="a"}', values: 0x11 3x23}
    alert_rule_test:
      - {alertname: TielineFilesLost, eval_time: 110m}
      - alertname: TielineFilesLost
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "3 stored files are gone from every replica of this center."}
      - {alertname: TielineSolutionsLost, eval_time: 110m}
      - alertname: TielineSolutionsLost
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "This center has lost its part of 7 solutions. `tieline status` says which."}
      - {alertname: TielineSolutionsLost, eval_time: 250m}
      - {alertname: TielineSolutionsLost, eval_time: 300m}
  - name: the grid is secure for five minutes, and then it is not
    interval: 30s
    input_series:
      - {series: 'tieline_violations{instance="a",case="base_case",alarm="standing"}', values: 0x10 2x10}
      - {series: 'tieline_violations{instance="a",case="base_case",alarm="cleared"}', values: 3x21}
      - {series: 'tieline_violations{instance="a",case="after_outages",alarm="standing"}', values: 40x21}
      - {series: 'tieline_newly_violated_elements{instance="a"}', values: 0x13 1 0x6}
      - {series: 'tieline_outages_newly_losing_load{instance="a"}', values: 0x13 1 0x6}
      - {series: 'tieline_worst_loading_ratio{instance="a",case="after_outages"}', values: 1.1x10 1.5x10}
      - {series: 'tieline_own_outages_without_solution{instance="a"}', values: 0x10 1x10}
      - {series: 'tieline_own_smallest_margin_ratio{instance="a"}', values: 1x10 0.6x10}
      - {series: 'tieline_own_data_unbalanced{instance="a"}', values: 0x10 1x10}
      - {series: 'tieline_measurements_differing{instance="a"}', values: 0x10 4x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TielineViolationNow"}', value: 1}
          - {labels: '{alertname="TielineNewlyViolatedElements"}', value: 1}
          - {labels: '{alertname="TielineHeavyOverloadAfterAnOutage"}', value: 1}
          - {labels: '{alertname="TielineOwnOutageWithoutSolution"}', value: 1}
          - {labels: '{alertname="TielineSmallMargin"}', value: 1}
          - {labels: '{alertname="TielineOutagesNewlyLosingLoad"}', value: 1}
          - {labels: '{alertname="TielineOwnDataUnbalanced"}', value: 1}
          - {labels: '{alertname="TielineMeasurementsDiffer"}', value: 1}
  - name: an estimate raises an alarm, which nobody acknowledges
    interval: 30s
    input_series:
      - {series: 'tieline_constraints{instance="a",source="estimate",level="now"}', values: 0x4 1x20}
      - {series: 'tieline_constraints_cautions{instance="a",source="estimate",kind="dark_here",level="alarm"}', values: 0x4 1x20}
      - {series: 'tieline_constraint_alarms{instance="a",alarm="acknowledged"}', values: 7x25}
      - {series: 'tieline_constraint_alarms{instance="a",alarm="unacknowledged"}', values: 0x4 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TielineViolationInAnEstimate"}', value: 1}
          - {labels: '{alertname="TielineEstimateInTrouble"}', value: 1}
          - {labels: '{alertname="TielineAlarmsUnacknowledged"}', value: 1}
