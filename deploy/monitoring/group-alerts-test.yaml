# Run with: promtool test rules group-alerts-test.yaml
rule_files: [group-alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a failover is silent, and a log that stays unserved is not
    interval: 15s
    input_series:
      - {series: 'puffin_group_members{group="ledger",instance="a"}', values: 2x40}
      - {series: 'puffin_group_logs_unserved{group="ledger",instance="a"}', values: 0 400 0x10 1x28}
    promql_expr_test:
      - {expr: &ever_fired 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 3m, exp_samples: []}
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinLogWithoutOwner"}', value: 1}
  - name: one member is cut off, and later all are
    interval: 15s
    input_series:
      - {series: 'puffin_group_coordinator_silence_seconds{group="ledger",instance="a"}', values: 0+15x40}
      - {series: 'puffin_group_coordinator_silence_seconds{group="ledger",instance="b"}', values: 0x12 15+15x27}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 3m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinGroupWithoutCoordinator"}', value: 1}
  - name: one member stops, and later the last
    interval: 15s
    input_series:
      - {series: 'puffin_group_members{group="ledger",instance="a"}', values: 2 stale}
      - {series: 'puffin_group_members{group="ledger",instance="b"}', values: 1x12 stale}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 3m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinGroupWithoutMembers"}', value: 1}
  - name: one snapshot fails, and later all do
    interval: 15s
    input_series:
      - {series: 'puffin_group_snapshot_failures_total{group="ledger",instance="a"}', values: 0 1x50 2+1x60}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 12m, exp_samples: []}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="PuffinSnapshotsFailing"}', value: 1}
