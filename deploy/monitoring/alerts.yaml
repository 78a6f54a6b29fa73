# Prometheus alert rules for storage nodes scraped as job "puffin". See docs/operate/monitoring.md.
groups:
  - name: puffin
    interval: 15s
    rules:
      # One series per target. It has a cluster_id if the target has answered within a day.
      # Rules aggregate by that label, and by the target label "cluster" if you set one.
      - record: puffin:target
        expr: >-
          group by (cluster, instance, cluster_id) (puffin_cluster_member)
          or on (cluster, instance) topk by (cluster, instance)
            (1, group by (cluster, instance, cluster_id) (last_over_time(puffin_cluster_member[1d])))
          or on (cluster, instance) group by (cluster, instance)
            (up{job="puffin"} or puffin_controller_active or puffin_cluster_state_version)
      - record: puffin:state_version
        expr: puffin_cluster_state_version * on (cluster, instance) group_left (cluster_id) puffin:target
      - alert: PuffinAllNodesDown
        expr: >-
          max by (cluster) (up{job="puffin"}) == 0
          or on (cluster) max by (cluster, cluster_id)
            (up{job="puffin"} * on (cluster, instance) group_left (cluster_id) puffin:target{cluster_id!=""}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No storage node answers scrapes.
          action: Run `puffin cluster health`. If it succeeds, check the scrape configuration.
      - alert: PuffinNoScrapeTargets
        expr: absent(up{job="puffin"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Prometheus has no storage node to scrape, so no other alert can fire.
          action: Run `puffin cluster health`, and check service discovery.
      - alert: PuffinScrapeTargetsMissing
        expr: >-
          sum(max by (cluster, cluster_id) (sum by (cluster, instance) (puffin_cluster_nodes)
            * on (cluster, instance) group_left (cluster_id) puffin:target))
          - count(up{job="puffin"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} registered nodes are not scrape targets."
          action: Compare `puffin cluster status` with Prometheus's targets.
      - alert: PuffinZooKeeperDisconnected
        expr: puffin_zookeeper_connected == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use ZooKeeper, and would not serve after a restart."
          action: Restart no node. Restore a majority of the ZooKeeper servers, or correct what its log names.
      - alert: PuffinZooKeeperServerDown
        expr: max(puffin_zookeeper_unavailable_servers) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ZooKeeper servers are unreachable or outside the quorum."
          action: Run `puffin cluster health` to name them, and restore them before any zone is taken down.
      - alert: PuffinNoController
        expr: >-
          max by (cluster, cluster_id)
            (puffin_controller_active * on (cluster, instance) group_left (cluster_id) puffin:target) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller is active, so failed nodes are not replaced.
          action: Check ZooKeeper, and that a majority of zones reach each other.
      - alert: PuffinZnodesUnprotected
        expr: max(puffin_zookeeper_unprotected) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Other clients of the ZooKeeper ensemble can change the cluster's membership.
          action: Set the same zookeeper.secretFile on all nodes.
      - alert: PuffinQuorumLost
        # An isolated node reaches no quorum either, but its state version stops and falls behind.
        # Nodes are scraped at different times, so a lower version alone does not show isolation.
        expr: >-
          max by (cluster, cluster_id) (
            puffin_cluster_partitions_without_quorum * on (cluster, instance) group_left (cluster_id) puffin:target
            unless on (cluster, instance) (
              puffin:state_version < on (cluster, cluster_id) group_left max by (cluster, cluster_id) (puffin:state_version)
              and on (cluster, instance) changes(puffin_cluster_state_version[1m]) == 0)
          ) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "At least {{ $value }} partitions have no reachable voters in a majority of zones."
          action: Their logs accept no appends. Run `puffin cluster health` and restore the nodes that it names.
      - alert: PuffinVotersMissing
        expr: max(puffin_cluster_partitions_short_of_voters) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions lack a voter in some zone."
          action: One more failure may stop them. Restore the zone, or add a node to it.
      - alert: PuffinNodeDown
        expr: up{job="puffin"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          action: Check the process and its log.
      - alert: PuffinNodeNotReady
        # The series has gaps while a node restarts repeatedly.
        expr: last_over_time(puffin_ready[1m]) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not joined its partitions."
          action: /health/ready names the cause.
      - alert: PuffinNodeSlow
        expr: max(puffin_cluster_nodes{condition="slow"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The controller considers {{ $value }} nodes slow.
          action: Run `puffin cluster health` to name them, and check their disks.
      - alert: PuffinAppendLatencyHigh
        expr: histogram_quantile(0.99, rate(puffin_append_latency_seconds_bucket[1m])) > 0.0075
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanizeDuration }} to make appends durable at p99."
          action: Compare its fsync latency and its journal backlog with the other nodes'.
      - alert: PuffinLoopStalling
        expr: sum without (cause) (rate(puffin_loop_stall_seconds_total[1m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The event loop of {{ $labels.instance }} stalls for {{ $value | humanizePercentage }} of the time.
          action: See the label `cause` of puffin_loop_stall_seconds_total. For off_cpu, check the machine's CPU load and the JVM's garbage collection.
      - alert: PuffinDiskStalled
        expr: puffin_fsync_pending_seconds > 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A write on {{ $labels.instance }} has been pending for {{ $value | humanizeDuration }}.
          action: Check the disk, and replace it if the stall persists.
      - alert: PuffinStorageAlmostFull
        expr: puffin_storage_live_bytes / puffin_storage_capacity_bytes > 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Retained records fill {{ $value | humanizePercentage }} of {{ $labels.instance }}.
          action: Truncate logs, raise storage.capacity or add nodes.
      - alert: PuffinConsumerHoldsSpace
        expr: >-
          max by (consumer) (puffin_consumer_held_bytes
          / ignoring (consumer) group_left puffin_storage_capacity_bytes) > 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Consumer {{ $labels.consumer }} holds {{ $value | humanizePercentage }} of a node's capacity.
          action: Restart the consumer, or remove it with `puffin consumer drop`.
      - alert: PuffinConsumerFallingBehind
        expr: >-
          sum by (consumer) (min_over_time(puffin_consumer_lag_records[1m]))
          > sum by (consumer) (max_over_time(puffin_consumer_lag_records[1m] offset 2m))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The lag of consumer {{ $labels.consumer }} keeps growing, and it holds truncated records.
          action: Restart it, divide its prefix among several consumers, or remove it with `puffin consumer drop`.
      - alert: PuffinConsumerExpired
        expr: max by (consumer) (puffin_consumer_expired) == 1
        labels: {severity: critical}
        annotations:
          summary: Consumer {{ $labels.consumer }} held more than consumers.maxHeldShare, and has lost records.
          action: Rebuild its data from another source, and remove it with `puffin consumer drop`.
      - alert: PuffinStorageFull
        expr: puffin_storage_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses appends."
          action: Truncate logs, raise storage.capacity or add nodes.
      - alert: PuffinReplicaLimitNear
        expr: puffin_replica_limit_used_ratio > 0.7
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has little heap left for segments. From 75%, it refuses the appends of long logs."
          action: Truncate or delete logs, drop abandoned consumers, or raise -Xmx.
      - alert: PuffinReplicaLimitReached
        expr: puffin_replica_limit_used_ratio >= 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its replica limit. It refuses new logs, and the appends of logs that have moved since their last truncation."
          action: Raise -Xmx or add nodes, truncate or delete logs, or drop abandoned consumers. An owner group needs about eight replicas for each of its logs.
      - alert: PuffinLogAtLimit
        expr: max(puffin_logs_at_limit) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Logs have reached their limit on retained bytes, and their appends are refused.
          action: Run `puffin log top` to name them. Truncate them, advance their consumers or raise the limit.
      - alert: PuffinQuotaNearlyUsed
        expr: max by (log_prefix) (puffin_quota_used_ratio) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The logs under "{{ $labels.log_prefix }}" use over 90% of their quota of space or logs on some node.
          action: Run `puffin log top` with that prefix. Truncate or delete logs, advance their consumers or raise the quota.
      - alert: PuffinQuotaExceeded
        expr: sum by (log_prefix) (rate(puffin_quota_refusals_total[1m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Nodes keep refusing appends or new logs under "{{ $labels.log_prefix }}" for its quota.
          action: The writers' errors name the limit. Truncate or delete logs, slow the writers down or raise the quota.
      - alert: PuffinConfigReloadFailing
        expr: puffin_config_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its configuration file, and keeps its previous rules."
          action: Run `puffin cluster health` to see the cause.
      - alert: PuffinAuditLogFailing
        expr: puffin_audit_failing == 1 or increase(puffin_audit_lost_entries_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, or has lost entries."
          action: Free or repair the volume of `audit.directory`. The node's log names the error.
      - alert: PuffinHistoryKept
        # The range bridges the gaps in the series while the node restarts.
        expr: last_over_time(puffin_kept_copies[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has kept a copy of its data directory, which may hold records that the cluster lacks."
          action: Export the copy that `puffin cluster health` names, reconcile it with the logs, then remove it.
      - alert: PuffinRecordsDamaged
        # Damage that is found during a start precedes the first scrape, and is no increase.
        expr: >-
          increase(puffin_storage_damaged_records_total[1h]) > 0
          or puffin_storage_damaged_records_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found records with a wrong checksum."
          action: They are copied from peers. Replace the disk if this repeats.
      - alert: PuffinRepairStuck
        expr: puffin_under_replicated_records > 0 and rate(puffin_repaired_bytes_total[5m]) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} records and copies none."
          action: Check that it has space and reaches the other zones.
      - alert: PuffinPermissionDenied
        expr: rate(puffin_request_failures_total{code="permission_denied"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests for lack of a right."
          action: Check that all nodes have the same access rules.
      - alert: PuffinCertificateExpiring
        expr: puffin_tls_certificate_expiry_timestamp_seconds - time() and puffin_tls_certificate_expiring == 1
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.certificate }} certificate on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
          action: Run `puffin cluster health` to name it, and replace its files; no restart is needed.
      - alert: PuffinCertificateReloadFailing
        expr: puffin_tls_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports unusable {{ $labels.certificate }} TLS files, which would stop a restart."
          action: Run `puffin cluster health` to name the file or the server.
