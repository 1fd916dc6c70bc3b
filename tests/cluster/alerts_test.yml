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
