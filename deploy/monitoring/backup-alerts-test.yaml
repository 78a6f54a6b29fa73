# Run with: promtool test rules backup-alerts-test.yaml
rule_files: [backup-alerts.yaml]
evaluation_interval: 15s
tests:
  - name: an instance without shards is silent, and an outage of the store is not
    interval: 15s
    input_series:
      - {series: 'puffin_backup_shards{backup="b",instance="a"}', values: 64x60}
      - {series: 'puffin_backup_watermark_timestamp_seconds{backup="b",instance="a"}', values: 0+15x24 360x35}
      - {series: 'puffin_backup_shards{backup="b",instance="spare"}', values: 0x60}
      - {series: 'puffin_backup_watermark_timestamp_seconds{backup="b",instance="spare"}', values: 0x60}
    promql_expr_test:
      - {expr: &ever_fired 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 8m, exp_samples: []}
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="PuffinBackupBehind"}', value: 1}
  - name: a takeover is silent, and the end of the last instance is not
    interval: 15s
    input_series:
      - {series: 'puffin_backup_shards{backup="b",instance="a"}', values: 32 stale}
      - {series: 'puffin_backup_shards{backup="b",instance="c"}', values: 32 32 64x14 stale}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="PuffinBackupShardsUnowned"}', value: 1}
  - name: compactions keep failing
    interval: 1m
    input_series:
      - {series: 'puffin_backup_compaction_failures_total{backup="b",instance="a"}', values: 0+1x60}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="PuffinBackupCompactionFailing"}', value: 1}
