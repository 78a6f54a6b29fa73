package io.puffinwal.server.metrics;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.ClientGroup;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.transport.LoopStalls;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TransportStatistics;
import io.puffinwal.server.audit.AuditLog;
import io.puffinwal.server.config.ConfigReloader;
import io.puffinwal.server.hold.HeldSpace;
import io.puffinwal.server.lifecycle.KeptCopies;
import io.puffinwal.server.metadata.ZooKeeperMetadataStore;
import io.puffinwal.server.node.NodeGauges;
import io.puffinwal.server.node.StorageNode;
import io.puffinwal.server.quota.QuotaUsage;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Takes a consistent snapshot of a node's metrics. Used only on its loop. */
public final class NodeCollector {
  private final NettyRuntime runtime;
  private final LogStore store;
  private final StorageNode node;
  private final RequestMetrics requests;
  private final ZooKeeperMetadataStore zooKeeper;
  private final ConfigReloader reloader;
  private final KeptCopies keptCopies;
  private final AuditLog auditLog;

  public NodeCollector(
      NettyRuntime runtime,
      LogStore store,
      StorageNode node,
      RequestMetrics requests,
      ZooKeeperMetadataStore zooKeeper,
      ConfigReloader reloader,
      KeptCopies keptCopies,
      AuditLog auditLog) {
    this.runtime = runtime;
    this.store = store;
    this.node = node;
    this.requests = requests;
    this.zooKeeper = zooKeeper;
    this.reloader = reloader;
    this.keptCopies = keptCopies;
    this.auditLog = auditLog;
  }

  /** Returns immutable snapshots. Those of the cluster and repair are absent until it serves. */
  public List<MetricSnapshot> collectMetrics() {
    SnapshotBuilder builder = new SnapshotBuilder();
    builder.addGauge("ready", "1 if the node has joined its partitions", node.isReady() ? 1 : 0);
    builder.addGauge(
        "controller_active", "1 on the active controller", node.isActiveController() ? 1 : 0);
    builder.addInfo(
        "cluster_member", "The node's cluster", "cluster_id", store.getClusterId().toString());
    builder.addInfo("release", "The node's software", "version", Release.CURRENT.version());
    requests.collectMetrics(builder);
    collectStore(builder, store.getStatistics());
    collectTransport(builder, runtime.getStatistics());
    collectLoopStalls(builder, runtime.getStalls().getTotalByCause());
    collectZooKeeper(builder);
    new SecurityStatus(runtime, zooKeeper).collectMetrics(builder);
    builder.addGauge(
        "config_reload_failing",
        "1 while the configuration file is unusable",
        reloader.getError() == null ? 0 : 1);
    builder.addGauge(
        "kept_copies",
        "Copies of the data directory that await an operator",
        keptCopies.listPaths().size());
    builder.addGauge(
        "audit_failing", "1 while the audit log cannot be written", auditLog.isFailing() ? 1 : 0);
    builder.addCounter(
        "audit_lost_entries",
        "Audit entries that exceeded the queue",
        auditLog.getLostEntryCount());
    NodeGauges gauges = node.getGauges();
    if (gauges != null) {
      collectQueues(builder, gauges);
      builder.addGauge(
          "feature_level", "The cluster's feature level", gauges.clusterState().featureLevel());
      Map<String, Integer> countByVersion = ClientGroup.countByVersion(gauges.clients());
      countByVersion.putIfAbsent(Release.CURRENT.version(), 0);
      builder.addGauges(
          "client_connections",
          "Connections of client libraries",
          "version",
          countByVersion,
          count -> count);
      builder.addGauge(
          "logs_at_limit", "Logs refused for their retained bytes", gauges.refusedLogCount());
      builder.addGauges(
          "consumer_held_bytes",
          "Truncated records that the consumer has not committed",
          "consumer",
          gauges.heldSpaceByConsumer(),
          HeldSpace::sizeBytes);
      builder.addGauges(
          "consumer_held_records",
          "Their number",
          "consumer",
          gauges.heldSpaceByConsumer(),
          HeldSpace::recordCount);
      builder.addGauges(
          "consumer_lag_records",
          "Records after the consumer's cursor in the segments that it holds",
          "consumer",
          gauges.heldSpaceByConsumer(),
          HeldSpace::lagRecordCount);
      builder.addGauges(
          "consumer_expired",
          "1 if the consumer has expired",
          "consumer",
          gauges.clusterState().consumers().registrations().stream()
              .collect(
                  Collectors.toMap(
                      consumer -> consumer.name().name(),
                      ConsumerRegistration::isExpired,
                      Boolean::logicalOr)),
          isExpired -> isExpired ? 1 : 0);
      builder.addCounters(
          "principal_appended_bytes",
          "Bytes that the principal's appends have added to the journal",
          "principal",
          gauges.appendedBytesByPrincipal(),
          byteCount -> byteCount);
      collectQuotas(builder, gauges.usageByQuotaPrefix());
      collectRepair(builder, gauges.repair());
      collectCluster(builder, gauges);
    }
    return builder.getSnapshots();
  }

  private void collectStore(SnapshotBuilder builder, StoreStatistics statistics) {
    builder.addGauge("storage_capacity_bytes", "Configured capacity", statistics.capacityBytes());
    builder.addGauge("storage_used_bytes", "Live data and garbage", statistics.usedBytes());
    builder.addGauge("storage_live_bytes", "Retained records", statistics.liveBytes());
    builder.addGauge("storage_full", "1 while appends are refused", store.isFull() ? 1 : 0);
    builder.addCounter("storage_written_bytes", "Bytes written to disk", statistics.writtenBytes());
    builder.addCounter(
        "storage_damaged_records", "Records found damaged", statistics.damagedRecordCount());
    builder.addCounter("fsyncs", "Synchronous journal writes", statistics.syncCount());
    builder.addCounter("fsync_seconds", "Their total duration", statistics.syncNanos() / 1e9);
    builder.addGauge(
        "fsync_pending_seconds",
        "Age of the oldest write that is not durable",
        statistics.pendingSyncNanos() / 1e9);
  }

  private static void collectTransport(SnapshotBuilder builder, TransportStatistics statistics) {
    builder.addGauge("network_connections", "Open connections", statistics.getConnectionCount());
    builder.addGauge("network_queued_bytes", "Unsent bytes", statistics.getQueuedBytes());
    builder.addCounter("network_writes", "Socket writes", statistics.getWriteCount());
    builder.addCounters(
        "network_received_messages",
        "Requests and responses received",
        "type",
        MessageType.values(),
        type -> (double) statistics.getReceivedMessageCount(type));
    builder.addCounter("network_sent_bytes", "Frame bytes sent", statistics.getSentBytes());
    builder.addCounter(
        "network_received_bytes", "Frame bytes received", statistics.getReceivedBytes());
    builder.addCounter(
        "network_malformed_frames", "Invalid frames received", statistics.getMalformedFrameCount());
    builder.addCounter(
        "tls_handshake_failures", "Failed TLS handshakes", statistics.getHandshakeFailureCount());
  }

  private static void collectLoopStalls(
      SnapshotBuilder builder, Map<String, LoopStalls.Total> totalByCause) {
    builder.addCounters(
        "loop_stalls",
        "Event loop iterations of 5 ms or more",
        "cause",
        totalByCause,
        total -> (double) total.count());
    builder.addCounters(
        "loop_stall_seconds",
        "Their total duration",
        "cause",
        totalByCause,
        total -> total.durationNanos() / 1e9);
  }

  private void collectZooKeeper(SnapshotBuilder builder) {
    builder.addGauge(
        "zookeeper_connected",
        "1 while the node has a usable session",
        zooKeeper.isConnected() ? 1 : 0);
    builder.addGauge(
        "zookeeper_unavailable_servers",
        "Servers that are unreachable or outside the quorum",
        zooKeeper.listUnavailableServers().size());
  }

  private static void collectQueues(SnapshotBuilder builder, NodeGauges gauges) {
    builder.addGauge("replicas", "Quorum log replicas and tombstones", gauges.replicaCount());
    builder.addGauge(
        "replica_limit_used_ratio",
        "Their heap, as a fraction of its limit",
        gauges.replicaLimitUsedRatio());
    builder.addGauge(
        "waiting_responses", "Responses awaiting a group commit", gauges.waitingResponseCount());
    builder.addGauge(
        "journal_backlog_bytes", "Bytes written but not durable", gauges.journalBacklogBytes());
  }

  private static void collectQuotas(SnapshotBuilder builder, Map<String, QuotaUsage> usage) {
    String label = "log_prefix";
    builder.addGauges(
        "quota_used_ratio",
        "Space or logs, as a fraction of the quota",
        label,
        usage,
        QuotaUsage::usedRatio);
    builder.addGauges(
        "quota_retained_bytes",
        "Retained records of the quota's logs",
        label,
        usage,
        QuotaUsage::retainedBytes);
    builder.addGauges(
        "quota_logs", "Logs that count for the quota", label, usage, QuotaUsage::logCount);
    builder.addCounters(
        "quota_appended_bytes",
        "Records appended to the quota's logs",
        label,
        usage,
        QuotaUsage::appendedBytes);
    builder.addCounters(
        "quota_refusals",
        "Appends and opens refused for the quota",
        label,
        usage,
        QuotaUsage::refusalCount);
  }

  private void collectRepair(SnapshotBuilder builder, RepairStatus repair) {
    builder.addGauge("voters", "Partitions in which the node votes", repair.voterCount());
    builder.addGauge("joining_partitions", "Partitions yet to join", repair.joiningCount());
    builder.addGauge(
        "unsynchronized_partitions",
        "Partitions whose state has yet to reach every other voter",
        repair.unsynchronizedCount());
    builder.addGauge(
        "history_partitions", "Partitions held as a former member", repair.historyPartitionCount());
    builder.addGauge(
        "under_replicated_records",
        "Retained records that the node has yet to copy",
        repair.missingRecordCount());
    builder.addGauge(
        "under_replicated_bytes", "Their estimated size", requests.estimateMissingBytes(repair));
    builder.addCounter("repaired_bytes", "Record bytes copied from peers", repair.repairedBytes());
  }

  private void collectCluster(SnapshotBuilder builder, NodeGauges gauges) {
    ClusterState state = gauges.clusterState();

    builder.addGauge("cluster_state_version", "Version of the cluster state", state.version());
    builder.addGauge(
        "cluster_partitions_short_of_voters",
        "Partitions with a zone that is vacant or whose voter is down",
        gauges.countPartitionsShortOfVoters());
    builder.addGauge(
        "cluster_partitions_without_quorum",
        "Partitions without reachable voters in a majority of zones",
        gauges.countPartitionsWithoutQuorum(store.getNodeId()));
    builder.addGauges(
        "cluster_nodes",
        "Nodes by the controller's assessment",
        "condition",
        NodeInfo.Condition.values(),
        condition ->
            (double)
                state.nodes().values().stream()
                    .filter(info -> info.condition() == condition)
                    .count());
  }
}
