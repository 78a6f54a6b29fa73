# Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster fires no alert
    interval: 1m
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 1x10}
      - {series: 'puffin_cluster_nodes{instance="a1",condition="healthy"}', values: 1x10}
      - {series: 'puffin_controller_active{instance="a1"}', values: 1x10}
      - {series: 'puffin_controller_active{instance="b1"}', values: 0x10}
      - {series: 'puffin_zookeeper_connected{instance="a1"}', values: 1x10}
      - {series: 'puffin_zookeeper_unavailable_servers{instance="a1"}', values: 0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
  - name: all targets vanish
    interval: 1m
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 1 1 stale}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PuffinNoScrapeTargets"}', value: 1}
  - name: one target vanishes
    interval: 1m
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 1x10}
      - {series: 'up{job="puffin",instance="b1"}', values: 1 1 stale}
      - {series: 'puffin_cluster_nodes{instance="a1",condition="healthy"}', values: 1x10}
      - {series: 'puffin_cluster_nodes{instance="a1",condition="down"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinScrapeTargetsMissing"}', value: 1}
  - name: all ZooKeeper servers are down for 150 s
    interval: 1m
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 1x10}
      - {series: 'puffin_controller_active{instance="a1"}', values: 0x10}
      - {series: 'puffin_zookeeper_connected{instance="a1"}', values: 0x10}
      - {series: 'puffin_zookeeper_unavailable_servers{instance="a1"}', values: 3x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 150s
        exp_samples:
          - {labels: '{alertname="PuffinNoController"}', value: 1}
          - {labels: '{alertname="PuffinZooKeeperDisconnected"}', value: 1}
          - {labels: '{alertname="PuffinZooKeeperServerDown"}', value: 1}
  - name: certificates and ACLs need attention
    interval: 1m
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 1x10}
      - {series: 'puffin_tls_certificate_expiring{instance="a1",certificate="authority"}', values: 1x10}
      - {series: 'puffin_tls_certificate_expiry_timestamp_seconds{instance="a1",certificate="authority"}', values: 86400x10}
      - {series: 'puffin_tls_reload_failing{instance="a1",certificate="zookeeper_server"}', values: 1x10}
      - {series: 'puffin_zookeeper_unprotected{instance="a1"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PuffinCertificateExpiring"}', value: 1}
          - {labels: '{alertname="PuffinCertificateReloadFailing"}', value: 1}
          - {labels: '{alertname="PuffinZnodesUnprotected"}', value: 1}
