# Prometheus alert rules for storage nodes scraped as job "puffin". See docs/monitoring.md.
groups:
  - name: puffin
    interval: 15s
    rules:
      - alert: PuffinAllNodesDown
        expr: max(up{job="puffin"}) == 0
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
        expr: max(sum by (instance) (puffin_cluster_nodes)) - count(up{job="puffin"}) > 0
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
        expr: max(puffin_controller_active) == 0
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
        # An isolated node reaches no quorum either, but its cluster state falls behind.
        expr: >-
          max(puffin_cluster_partitions_without_quorum
            and puffin_cluster_state_version == scalar(max(puffin_cluster_state_version))) > 0
        for: 30s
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
        expr: puffin_ready == 0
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
      - alert: PuffinStorageFull
        expr: puffin_storage_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses appends."
          action: Truncate logs, raise storage.capacity or add nodes.
      - alert: PuffinLogAtLimit
        expr: max(puffin_logs_at_limit) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Logs have reached their limit on retained bytes, and their appends are refused.
          action: Run `puffin log top` to name them. Truncate them, advance their consumers or raise the limit.
      - alert: PuffinConfigReloadFailing
        expr: puffin_config_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its configuration file, and keeps its previous rules."
          action: Run `puffin cluster health` to see the cause.
      - alert: PuffinRecordsDamaged
        expr: increase(puffin_storage_damaged_records_total[1h]) > 0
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
