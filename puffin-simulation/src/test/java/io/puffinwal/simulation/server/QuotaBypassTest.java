package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A writer that violates the protocol appends twice its quota to one node. */
class QuotaBypassTest {
  private static final QuorumLogId SEGMENT_ID = new QuorumLogId(LogName.of("team/0"), 0, 1, 0);
  private static final int QUOTA_PERCENT = 10;
  private static final int RECORD_COUNT = 40;

  @Test
  @ExpectedToFail(
      value = "KI-483: a node exempts every append in a later epoch from quotas, as a recovery",
      withExceptions = KnownIssue.Reproduced.class)
  void quotaLimitsAppendsInALaterEpoch() {
    assertQuotaLimitsAppends(SEGMENT_ID.epoch() + 1);
  }

  @Test
  void quotaLimitsAppendsInTheEpochOfTheSegment() {
    assertQuotaLimitsAppends(SEGMENT_ID.epoch());
  }

  private static void assertQuotaLimitsAppends(long epoch) {
    ScriptedCluster cluster =
        ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, 1);
    cluster.machines.setRetentionLimits(
        new RetentionLimits(Map.of(), 0, List.of(new Quota("team/", QUOTA_PERCENT, 0, 0))));
    SimulatedNode node = cluster.getNode("a0");
    long quotaBytes = node.getStore().getStatistics().capacityBytes() * QUOTA_PERCENT / 100;
    List<byte[]> payloads = List.of(new byte[(int) (2 * quotaBytes / RECORD_COUNT)]);
    RawClient writer = new RawClient(node, "team");

    for (long index = 0; index < RECORD_COUNT; index++) {
      RecordBatch records = RecordBatch.create(SEGMENT_ID, index, payloads);
      writer.sendRequest(
          2, new Append(SEGMENT_ID, epoch, new Position(epoch, index), Long.MAX_VALUE, records));
      cluster.runFor(Duration.ofMillis(200));
    }
    cluster.runFor(Duration.ofSeconds(5));

    double usedRatio = node.getGauges().usageByQuotaPrefix().get("team/").usedRatio();
    assertThat(usedRatio).isPositive();
    KnownIssue.assertFixed(() -> assertThat(usedRatio).isLessThan(1.5));
  }
}
