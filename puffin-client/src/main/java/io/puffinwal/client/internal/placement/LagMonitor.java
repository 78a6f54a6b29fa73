package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.message.ReportSlowNode;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes whose acknowledgements trail the other voters', and reports them to the cluster.
 * It follows one append per node from tick to tick, so it adds nothing to the append path. Not
 * thread-safe.
 */
public final class LagMonitor {
  /** An acknowledgement may have been lost, so an older sample is replaced. */
  private static final int MAX_SAMPLE_TICKS = 5;

  /** A node is slow after lagging for this long; a shorter stall is not worth moving logs for. */
  private static final int SLOW_TICKS = 10;

  /** A node stays slow for this long after its last lag, because nothing measures it once left. */
  static final int BACKOFF_TICKS = 200;

  private static final int REPORT_INTERVAL_TICKS = 4;

  private static final class NodeLag {
    @Nullable BooleanSupplier isSampleAcknowledged;
    long sampleTick;
    long firstLagTick;
    long lastLagTick = Long.MIN_VALUE;
    long nextReportTick;
    long slowUntilTick;
  }

  private final ClusterView cluster;
  private final Map<String, NodeLag> lagByNodeId = new LinkedHashMap<>();

  public LagMonitor(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Offers an append that other voters have acknowledged, but not the node. */
  public void offerSample(String nodeId, BooleanSupplier isAcknowledged) {
    NodeLag lag = lagByNodeId.computeIfAbsent(nodeId, key -> new NodeLag());
    if (lag.isSampleAcknowledged == null) {
      lag.isSampleAcknowledged = isAcknowledged;
      lag.sampleTick = cluster.getTick();
    }
  }

  /** Checks the samples of earlier ticks. Call it at each tick, before offering new ones. */
  public void checkSamples() {
    lagByNodeId.forEach(
        (nodeId, lag) -> {
          if (lag.isSampleAcknowledged == null || lag.isSampleAcknowledged.getAsBoolean()) {
            lag.isSampleAcknowledged = null;
          } else {
            recordLag(nodeId, lag);
          }
        });
  }

  boolean isSlow(String nodeId) {
    NodeLag lag = lagByNodeId.get(nodeId);
    return lag != null && cluster.getTick() < lag.slowUntilTick;
  }

  private void recordLag(String nodeId, NodeLag lag) {
    long tick = cluster.getTick();
    if (lag.lastLagTick < tick - MAX_SAMPLE_TICKS) {
      lag.firstLagTick = tick;
    }
    lag.lastLagTick = tick;
    if (tick - lag.firstLagTick >= SLOW_TICKS) {
      lag.slowUntilTick = tick + BACKOFF_TICKS;
    }
    if (tick >= lag.nextReportTick) {
      lag.nextReportTick = tick + REPORT_INTERVAL_TICKS;
      sendReport(
          new ReportSlowNode(
              nodeId, (int) ((tick - lag.sampleTick) * NodeChannel.TICK.toMillis())));
    }
    if (tick - lag.sampleTick >= MAX_SAMPLE_TICKS) {
      lag.isSampleAcknowledged = null;
    }
  }

  /** A recipient acts only on continuous reports, so they go to the same node while it answers. */
  private void sendReport(ReportSlowNode report) {
    for (String nodeId : cluster.getState().nodes().keySet()) {
      NodeChannel channel = cluster.getChannel(nodeId, TrafficClass.CONTROL);
      if (!nodeId.equals(report.nodeId()) && channel.isResponsive() && channel.send(0, report)) {
        return;
      }
    }
  }
}
