# Run with: promtool test rules alerts-test.yaml
# Samples are 15 s apart, and faults begin after 2 minutes. The nodes a1, b1 and c1 form cluster x,
# and d1 belongs to cluster y. Each test lists all alerts that fire.
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster survives a restart and a change of controller without an alert
    interval: 15s
    input_series:
      - &up_a1 {series: 'up{job="puffin",instance="a1"}', values: 1x80}
      - &member_a1 {series: 'puffin_cluster_member{job="puffin",instance="a1",cluster_id="x"}', values: 1x80}
      - &up_c1 {series: 'up{job="puffin",instance="c1"}', values: 1x80}
      - &member_c1 {series: 'puffin_cluster_member{job="puffin",instance="c1",cluster_id="x"}', values: 1x80}
      - {series: 'up{job="puffin",instance="b1"}', values: 1x7 0x1 1x70}
      - {series: 'puffin_cluster_member{job="puffin",instance="b1",cluster_id="x"}', values: 1x7 stale _ 1x70}
      - {series: 'puffin_ready{job="puffin",instance="b1"}', values: 1x7 stale _ 0 1x69}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="a1"}', values: &rising 100x1 101x1 102x1 103x1 104x1 105x1 106x1 107x1 108x1 109x1 110x1 111x1 112x1 113x1 114x1 115x1 116x1 117x1 118x1 119x1 120x1 121x1 122x1 123x1 124x1 125x1 126x1 127x1 128x1 129x1 130x1 131x1 132x1 133x1 134x1 135x1 136x1 137x1 138x1 139x1 140x1 141x1}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="c1"}', values: &rising_later 99 100x1 101x1 102x1 103x1 104x1 105x1 106x1 107x1 108x1 109x1 110x1 111x1 112x1 113x1 114x1 115x1 116x1 117x1 118x1 119x1 120x1 121x1 122x1 123x1 124x1 125x1 126x1 127x1 128x1 129x1 130x1 131x1 132x1 133x1 134x1 135x1 136x1 137x1 138x1 139x1 140x1 141x1}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="c1"}', values: 0x80}
      - {series: 'puffin_cluster_partitions_short_of_voters{job="puffin",instance="a1"}', values: 0x7 64x2 0x69}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="a1",condition="healthy"}', values: 3x7 2x2 3x69}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="a1",condition="down"}', values: 0x7 1x2 0x69}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="a1",condition="slow"}', values: 0x80}
      - {series: 'puffin_controller_active{job="puffin",instance="a1"}', values: 0x8 1x71}
      - {series: 'puffin_controller_active{job="puffin",instance="b1"}', values: 1x7 stale _ 0x70}
      - {series: 'puffin_zookeeper_connected{job="puffin",instance="a1"}', values: 1x7 0 1x71}
      - {series: 'puffin_zookeeper_unavailable_servers{job="puffin",instance="a1"}', values: 0x7 1x2 0x69}
      - {series: 'puffin_zookeeper_unprotected{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'puffin_fsync_pending_seconds{job="puffin",instance="a1"}', values: 0.001x7 1.2 0.001x71}
      - {series: 'puffin_storage_live_bytes{job="puffin",instance="a1"}', values: 400x80}
      - {series: 'puffin_storage_capacity_bytes{job="puffin",instance="a1"}', values: 1000x80}
      - {series: 'puffin_storage_full{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'puffin_logs_at_limit{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'puffin_replica_limit_used_ratio{job="puffin",instance="a1"}', values: 0.1x80}
      - {series: 'puffin_kept_copies{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'puffin_audit_failing{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'puffin_audit_lost_entries_total{job="puffin",instance="a1"}', values: 7x80}
      - {series: 'puffin_config_reload_failing{job="puffin",instance="a1"}', values: 0x7 1 0x71}
      - {series: 'puffin_storage_damaged_records_total{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'process_start_time_seconds{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'puffin_under_replicated_records{job="puffin",instance="b1"}', values: _x10 800000-10000x70}
      - {series: 'puffin_repaired_bytes_total{job="puffin",instance="b1"}', values: _x10 0+10000000x70}
      - {series: 'puffin_request_failures_total{job="puffin",instance="a1",code="permission_denied"}', values: 0x7 3x72}
      - {series: 'puffin_tls_certificate_expiring{job="puffin",instance="a1",certificate="node"}', values: 0x80}
      - {series: 'puffin_tls_certificate_expiry_timestamp_seconds{job="puffin",instance="a1",certificate="node"}', values: 31536000x80}
      - {series: 'puffin_tls_reload_failing{job="puffin",instance="a1",certificate="node"}', values: 0x7 1 0x71}
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="0.004"}', values: 0+8950x80}
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="0.0075"}', values: 0+9950x80}
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="0.015"}', values: 0+10000x80}
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="+Inf"}', values: 0+10000x80}
    promql_expr_test:
      - {expr: &ever_fired 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 20m, exp_samples: []}
  - name: the only voter that sees a lost quorum is scraped before each new version
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - &up_b1 {series: 'up{job="puffin",instance="b1"}', values: 1x80}
      - &member_b1 {series: 'puffin_cluster_member{job="puffin",instance="b1",cluster_id="x"}', values: 1x80}
      - &up_d1 {series: 'up{job="puffin",instance="d1"}', values: 1x80}
      - &member_d1 {series: 'puffin_cluster_member{job="puffin",instance="d1",cluster_id="y"}', values: 1x80}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="a1"}', values: *rising_later}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="b1"}', values: *rising}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="d1"}', values: &rising_elsewhere 9000x1 9001x1 9002x1 9003x1 9004x1 9005x1 9006x1 9007x1 9008x1 9009x1 9010x1 9011x1 9012x1 9013x1 9014x1 9015x1 9016x1 9017x1 9018x1 9019x1 9020x1 9021x1 9022x1 9023x1 9024x1 9025x1 9026x1 9027x1 9028x1 9029x1 9030x1 9031x1 9032x1 9033x1 9034x1 9035x1 9036x1 9037x1 9038x1 9039x1 9040x1 9041x1}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="a1"}', values: 0x7 8x72}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="b1"}', values: 0x80}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="d1"}', values: 0x80}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 165s, exp_samples: []}
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PuffinQuorumLost"}', value: 1}
      - expr: *firing
        eval_time: 1005s
        exp_samples:
          - {labels: '{alertname="PuffinQuorumLost"}', value: 1}
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="PuffinQuorumLost"}', value: 1}
  - name: a quorum is lost beside a second cluster, and neither exports its id
    interval: 15s
    input_series:
      - *up_a1
      - *up_d1
      - {series: 'puffin_cluster_state_version{job="puffin",instance="a1"}', values: *rising}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="d1"}', values: *rising_elsewhere}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="a1"}', values: 0x7 8x72}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="d1"}', values: 0x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="PuffinQuorumLost"}', value: 1}
  - name: two zones fail with their ZooKeeper servers, beside a healthy cluster
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - *up_d1
      - *member_d1
      - {series: 'up{job="puffin",instance="b1"}', values: 1x7 0x72}
      - {series: 'puffin_cluster_member{job="puffin",instance="b1",cluster_id="x"}', values: 1x7 stale}
      - {series: 'up{job="puffin",instance="c1"}', values: 1x7 0x72}
      - {series: 'puffin_cluster_member{job="puffin",instance="c1",cluster_id="x"}', values: 1x7 stale}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="a1"}', values: 100x1 101x1 102x1 103x74}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="d1"}', values: *rising_elsewhere}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="a1"}', values: 0x7 64x72}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="d1"}', values: 0x80}
      - {series: 'puffin_controller_active{job="puffin",instance="a1"}', values: 1x7 0x72}
      - {series: 'puffin_controller_active{job="puffin",instance="d1"}', values: 1x80}
      - {series: 'puffin_zookeeper_connected{job="puffin",instance="a1"}', values: 1x7 0x72}
      - {series: 'puffin_zookeeper_unavailable_servers{job="puffin",instance="a1"}', values: 0x7 3x72}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 165s, exp_samples: []}
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="PuffinQuorumLost"}', value: 1}
          - {labels: '{alertname="PuffinNodeDown"}', value: 2}
          - {labels: '{alertname="PuffinNoController"}', value: 1}
          - {labels: '{alertname="PuffinZooKeeperDisconnected"}', value: 1}
          - {labels: '{alertname="PuffinZooKeeperServerDown"}', value: 1}
  - name: an isolated node does not count as a lost quorum
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - *up_b1
      - *member_b1
      - {series: 'puffin_cluster_state_version{job="puffin",instance="a1"}', values: 100x1 101x1 102x1 103x1 104x72}
      - {series: 'puffin_cluster_state_version{job="puffin",instance="b1"}', values: *rising}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="a1"}', values: 0x7 64x72}
      - {series: 'puffin_cluster_partitions_without_quorum{job="puffin",instance="b1"}', values: 0x80}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 20m, exp_samples: []}
  - name: one zone fails
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - *up_b1
      - *member_b1
      - {series: 'up{job="puffin",instance="c1"}', values: 1x7 0x72}
      - {series: 'puffin_cluster_member{job="puffin",instance="c1",cluster_id="x"}', values: 1x7 stale}
      - {series: 'puffin_cluster_partitions_short_of_voters{job="puffin",instance="a1"}', values: 0x7 64x72}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="a1",condition="healthy"}', values: 3x7 2x72}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="a1",condition="down"}', values: 0x7 1x72}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 165s, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinNodeDown"}', value: 1}
          - {labels: '{alertname="PuffinVotersMissing"}', value: 1}
  - name: all nodes of one cluster fail, beside a healthy cluster
    interval: 15s
    input_series:
      - *up_d1
      - *member_d1
      - {series: 'up{job="puffin",instance="a1"}', values: 1x7 0x72}
      - {series: 'puffin_cluster_member{job="puffin",instance="a1",cluster_id="x"}', values: 1x7 stale}
      - {series: 'up{job="puffin",instance="b1"}', values: 1x7 0x72}
      - {series: 'puffin_cluster_member{job="puffin",instance="b1",cluster_id="x"}', values: 1x7 stale}
      - {series: 'up{job="puffin",instance="c1"}', values: 1x7 0x72}
      - {series: 'puffin_cluster_member{job="puffin",instance="c1",cluster_id="x"}', values: 1x7 stale}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 135s, exp_samples: []}
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="PuffinAllNodesDown"}', value: 1}
          - {labels: '{alertname="PuffinNodeDown"}', value: 3}
  - name: no target has ever answered
    interval: 15s
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 0x80}
      - {series: 'up{job="puffin",instance="b1"}', values: 0x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PuffinAllNodesDown"}', value: 1}
          - {labels: '{alertname="PuffinNodeDown"}', value: 2}
  - name: one target has never answered
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'up{job="puffin",instance="b1"}', values: 0x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinNodeDown"}', value: 1}
  - name: all targets vanish
    interval: 15s
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 1x7 stale}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 165s, exp_samples: []}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PuffinNoScrapeTargets"}', value: 1}
  - name: one target vanishes, beside a second cluster
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - *up_b1
      - *member_b1
      - *up_d1
      - *member_d1
      - {series: 'up{job="puffin",instance="c1"}', values: 1x7 stale}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="a1",condition="healthy"}', values: 3x80}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="b1",condition="healthy"}', values: 3x80}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="d1",condition="healthy"}', values: 1x80}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 225s, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinScrapeTargetsMissing"}', value: 1}
  - name: a node restarts every 45 s and is never ready
    interval: 15s
    input_series:
      - {series: 'up{job="puffin",instance="a1"}', values: 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0}
      - *up_b1
      - {series: 'puffin_ready{job="puffin",instance="a1"}', values: 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 105s, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PuffinNodeNotReady"}', value: 1}
  - name: a disk is slow, and then stalls
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="0.004"}', values: 0+8000x80}
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="0.0075"}', values: 0+9000x80}
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="0.015"}', values: 0+10000x80}
      - {series: 'puffin_append_latency_seconds_bucket{job="puffin",instance="a1",le="+Inf"}', values: 0+10000x80}
      - {series: 'puffin_cluster_nodes{job="puffin",instance="a1",condition="slow"}', values: 0x7 1x72}
      - {series: 'puffin_fsync_pending_seconds{job="puffin",instance="a1"}', values: 0.02x39 5+15x40}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="PuffinAppendLatencyHigh"}', value: 1}
          - {labels: '{alertname="PuffinNodeSlow"}', value: 1}
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="PuffinAppendLatencyHigh"}', value: 1}
          - {labels: '{alertname="PuffinNodeSlow"}', value: 1}
          - {labels: '{alertname="PuffinDiskStalled"}', value: 1}
  - name: the stalls of one node's loop together exceed 1% of the time
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_loop_stall_seconds_total{job="puffin",instance="a1",cause="off_cpu"}', values: 0+0.1x80}
      - {series: 'puffin_loop_stall_seconds_total{job="puffin",instance="a1",cause="seal"}', values: 0x7 0+0.1x72}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 6m, exp_samples: []}
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="PuffinLoopStalling"}', value: 1}
  - name: a log reaches its limit, and a node fills up
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_storage_live_bytes{job="puffin",instance="a1"}', values: 590+5x80}
      - {series: 'puffin_storage_capacity_bytes{job="puffin",instance="a1"}', values: 1000x80}
      - {series: 'puffin_logs_at_limit{job="puffin",instance="a1"}', values: 0x7 1x72}
      - {series: 'puffin_storage_full{job="puffin",instance="a1"}', values: 0x59 1x20}
      - {series: 'puffin_replica_limit_used_ratio{job="puffin",instance="a1"}', values: 0.5x59 0.72x20}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 165s, exp_samples: []}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PuffinLogAtLimit"}', value: 1}
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="PuffinLogAtLimit"}', value: 1}
          - {labels: '{alertname="PuffinReplicaLimitNear"}', value: 1}
          - {labels: '{alertname="PuffinStorageAlmostFull"}', value: 1}
          - {labels: '{alertname="PuffinStorageFull"}', value: 1}
  - name: a node is briefly at its replica limit, and later stays there
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_replica_limit_used_ratio{job="puffin",instance="a1"}', values: 0.8x7 1.1x3 0.8x27 1.1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 165s
        exp_samples:
          - {labels: '{alertname="PuffinReplicaLimitNear"}', value: 1}
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="PuffinReplicaLimitNear"}', value: 1}
          - {labels: '{alertname="PuffinReplicaLimitReached"}', value: 1}
  - name: one quota fills up, and another refuses briefly
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_quota_used_ratio{job="puffin",instance="a1",log_prefix="a/"}', values: 0.5x7 0.95x31 1x40}
      - {series: 'puffin_quota_refusals_total{job="puffin",instance="a1",log_prefix="a/"}', values: 0x39 0+15x40}
      - {series: 'puffin_quota_refusals_total{job="puffin",instance="a1",log_prefix="b/"}', values: 0x7 50x72}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 6m, exp_samples: []}
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="PuffinQuotaNearlyUsed"}', value: 1}
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="PuffinQuotaExceeded"}', value: 1}
          - {labels: '{alertname="PuffinQuotaNearlyUsed"}', value: 1}
  - name: one consumer stops, and another lags briefly
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_storage_capacity_bytes{job="puffin",instance="a1"}', values: 1000x80}
      - {series: 'puffin_consumer_held_bytes{job="puffin",instance="a1",consumer="feed"}', values: 0x7 0+5x72}
      - {series: 'puffin_consumer_held_bytes{job="puffin",instance="a1",consumer="audit"}', values: 0x7 150x1 0x70}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 7m, exp_samples: []}
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="PuffinConsumerHoldsSpace"}', value: 1}
  - name: one consumer stops and expires, one is steadily late, and one restarts for two minutes
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_consumer_lag_records{job="puffin",instance="a1",consumer="feed"}', values: 0x7 9000+9000x50 0x21}
      - {series: 'puffin_consumer_expired{job="puffin",instance="a1",consumer="feed"}', values: 0x58 1x21}
      - {series: 'puffin_consumer_lag_records{job="puffin",instance="a1",consumer="late"}', values: 0x7 900+100x3 900+100x3 900+100x3 900+100x3 1000x56}
      - {series: 'puffin_consumer_lag_records{job="puffin",instance="a1",consumer="audit"}', values: 0x7 9000+9000x8 60000-20000x3 0x59}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 7m, exp_samples: []}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="PuffinConsumerFallingBehind"}', value: 1}
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="PuffinConsumerExpired"}', value: 1}
  - name: the scrub finds damage that is not repaired
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_storage_damaged_records_total{job="puffin",instance="a1"}', values: 0x7 11x72}
      - {series: 'process_start_time_seconds{job="puffin",instance="a1"}', values: -86400x80}
      - {series: 'puffin_under_replicated_records{job="puffin",instance="a1"}', values: 0x7 11x72}
      - {series: 'puffin_repaired_bytes_total{job="puffin",instance="a1"}', values: 5000x80}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 105s, exp_samples: []}
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PuffinRecordsDamaged"}', value: 1}
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="PuffinRecordsDamaged"}', value: 1}
          - {labels: '{alertname="PuffinRepairStuck"}', value: 1}
  - name: a start finds damage before the first scrape
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_storage_damaged_records_total{job="puffin",instance="a1"}', values: 11x80}
      - {series: 'process_start_time_seconds{job="puffin",instance="a1"}', values: 0x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="PuffinRecordsDamaged"}', value: 1}
  - name: a node keeps a copy through a restart, until the operator removes it
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_kept_copies{job="puffin",instance="a1"}', values: 0x7 stale _x2 1x19 stale _x6 1x21 0x20}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 2m, exp_samples: []}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PuffinHistoryKept"}', value: 1}
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="PuffinHistoryKept"}', value: 1}
      - {expr: *firing, eval_time: 17m, exp_samples: []}
  - name: a configuration is unusable, and a client retries a refused request
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_config_reload_failing{job="puffin",instance="a1"}', values: 0x7 1x72}
      - {series: 'puffin_request_failures_total{job="puffin",instance="a1",code="permission_denied"}', values: 0x7 1+1x72}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 6m, exp_samples: []}
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="PuffinConfigReloadFailing"}', value: 1}
          - {labels: '{alertname="PuffinPermissionDenied"}', value: 1}
  - name: one audit log cannot be written, and another has lost entries
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_audit_failing{job="puffin",instance="a1"}', values: 0x7 1x72}
      - {series: 'puffin_audit_lost_entries_total{job="puffin",instance="b1"}', values: 0x7 900x72}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PuffinAuditLogFailing"}', value: 2}
  - name: certificates and ACLs need attention
    interval: 15s
    input_series:
      - *up_a1
      - *member_a1
      - {series: 'puffin_tls_certificate_expiring{job="puffin",instance="a1",certificate="authority"}', values: 0x7 1x72}
      - {series: 'puffin_tls_certificate_expiry_timestamp_seconds{job="puffin",instance="a1",certificate="authority"}', values: 86400x80}
      - {series: 'puffin_tls_reload_failing{job="puffin",instance="a1",certificate="zookeeper_server"}', values: 0x7 1x72}
      - {series: 'puffin_zookeeper_unprotected{job="puffin",instance="a1"}', values: 0x7 1x72}
    promql_expr_test:
      - {expr: *ever_fired, eval_time: 105s, exp_samples: []}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PuffinCertificateExpiring"}', value: 1}
          - {labels: '{alertname="PuffinCertificateReloadFailing"}', value: 1}
          - {labels: '{alertname="PuffinZnodesUnprotected"}', value: 1}
