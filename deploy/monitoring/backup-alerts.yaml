# Prometheus alert rules for `puffin backup start --metrics-listen`. See docs/operate/backup.md.
groups:
  - name: puffin-backup
    interval: 15s
    rules:
      - alert: PuffinBackupBehind
        expr: >-
          time() - min by (cluster, backup) (puffin_backup_watermark_timestamp_seconds and puffin_backup_shards > 0)
          > 120
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The watermark of {{ $labels.backup }} is over two minutes old, and the nodes hold the later records.
          action: Read the warnings of its instances. If the store and the cluster are healthy, add instances.
      - alert: PuffinBackupShardsUnowned
        expr: >-
          sum by (cluster, backup) (puffin_backup_shards) < 64
          or (group by (cluster, backup) (last_over_time(puffin_backup_shards[1h]))
          unless group by (cluster, backup) (puffin_backup_shards))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No instance of {{ $labels.backup }} uploads some of its shards.
          action: Start the instances, and read the error with which they have stopped.
      - alert: PuffinBackupCompactionFailing
        expr: sum by (cluster, backup) (increase(puffin_backup_compaction_failures_total[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The backup {{ $labels.backup }} cannot merge or expire its objects, so its reads and restores slow down.
          action: Read the warnings of its instances, and run `puffin backup verify`.
