# Prometheus alert rules for applications that export OwnerGroupBinder. See docs/develop/ownership.md.
groups:
  - name: puffin-groups
    interval: 15s
    rules:
      - alert: PuffinLogWithoutOwner
        expr: max by (cluster, group) (puffin_group_logs_unserved) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No member of the group {{ $labels.group }} serves {{ $value }} of its logs.
          action: Run `puffin group describe {{ $labels.group }}`, and read the errors that its members log.
      - alert: PuffinGroupWithoutCoordinator
        expr: min by (cluster, group) (puffin_group_coordinator_silence_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: The group {{ $labels.group }} cannot replace a failed member.
          action: Run `puffin cluster health`; the cluster is full or unreachable.
      - alert: PuffinGroupWithoutMembers
        expr: >-
          group by (cluster, group) (last_over_time(puffin_group_members[1h]))
          unless group by (cluster, group) (puffin_group_members)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No member of the group {{ $labels.group }} exports metrics, so its logs may have no owner.
          action: Start the application.
      - alert: PuffinSnapshotsFailing
        expr: sum by (cluster, group) (rate(puffin_group_snapshot_failures_total[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The group {{ $labels.group }} cannot save snapshots, so its logs grow.
          action: Read the errors that its members log.
