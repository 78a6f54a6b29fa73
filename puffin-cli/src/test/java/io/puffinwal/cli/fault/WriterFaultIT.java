package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.console.Polling;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.transport.NettyRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriterFaultIT extends ClusterFixture {
  /** The length of the fault. */
  private static final Duration WRITER_PAUSE_DURATION = Duration.ofSeconds(20);

  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(15);
  private static final String LOG = "payments";

  @Test
  void readsLastAcknowledgedRecordAfterWriterAndZoneAreKilled() throws Exception {
    long epoch = commitRecordsThenKillWriterAndZone();

    assertThat(client.openReader(LOG).getRange().join()).isEqualTo(new LogRange(epoch, 0, 120));
    assertLogEquals(client, LOG, epoch, 120);
  }

  @Test
  void recoversLastAcknowledgedRecordAfterWriterAndZoneAreKilled() throws Exception {
    long epoch = commitRecordsThenKillWriterAndZone();

    assertThat(client.openWriter(LOG).join().getSettledEndSequence()).isEqualTo(120);
    assertLogEquals(client, LOG, epoch, 120);
  }

  @Test
  void reportsTrueOutcomesWhenPausedWriterWakesAfterTakeover() throws Exception {
    startCluster(1);
    int writerZone = cluster.getClientZone();
    ScriptedWriter writer;
    String log;
    for (int attempt = 0; ; attempt++) {
      log = LOG + "-" + attempt;
      writer = startWriterProcess(log);
      if (tryCreateUnevenTail(writer, log)) {
        break;
      }
      writer.close();
      FaultCluster.setBlocked(cluster.getZoneLinks(writerZone), false);
    }
    Signals.pauseProcess(writer.getPid());

    LogWriter successor = client.openWriter(log).join();
    long settledEnd = successor.getSettledEndSequence();
    appendRecords(successor, settledEnd, settledEnd + 10).getLast().join();
    Thread.sleep(WRITER_PAUSE_DURATION);
    FaultCluster.setBlocked(cluster.getZoneLinks(writerZone), false);
    Signals.resumeProcess(writer.getPid());

    assertThat(settledEnd).isBetween(124L, 144L);
    assertThat(writer.readOutcomes(64))
        .isEqualTo(
            LongStream.range(100, 164)
                .mapToObj(n -> n + (n < settledEnd ? " committed" : " AppendRejectedException"))
                .toList());
    for (long sequence = 100; sequence < 164; sequence++) {
      assertThat(client.resolveAppend(log, writer.getEpoch(), sequence).join())
          .isEqualTo(sequence < settledEnd ? AppendOutcome.COMMITTED : AppendOutcome.ABSENT);
    }
    List<LogRecord> expectedRecords =
        new ArrayList<>(createRecords(log, writer.getEpoch(), 0, settledEnd));
    expectedRecords.addAll(createRecords(log, successor.getEpoch(), settledEnd, settledEnd + 10));
    assertThat(client.openWriter(log).join().getSettledEndSequence()).isEqualTo(settledEnd + 10);
    assertThat(readAllRecords(client, log)).isEqualTo(expectedRecords);
  }

  /**
   * Commits 100 records. Of 64 unacknowledged ones, 24 then reach every zone, 20 reach zone 0 only,
   * and 20 reach none. Returns false if the writer has changed its segment or closed its silent
   * connections meanwhile.
   */
  private boolean tryCreateUnevenTail(ScriptedWriter writer, String log) throws IOException {
    int writerZone = cluster.getClientZone();
    writer.commitAppends(100);
    LogDescription.Segment segment = client.describeLog(log).join().segments().getFirst();
    QuorumLogId segmentId =
        new QuorumLogId(LogName.of(log), segment.partition(), segment.epoch(), segment.ordinal());
    for (int zone = 0; zone < 3; zone++) {
      cluster.getProxy().getLink(zone, writerZone).setBlocked(true);
    }
    writer.sendAppends(24);
    if (!Polling.waitUntil(() -> getEndSequence(log) == 124, DELIVERY_TIMEOUT)) {
      return false;
    }
    cluster.getProxy().getLink(writerZone, 1).setBlocked(true);
    cluster.getProxy().getLink(writerZone, 2).setBlocked(true);
    writer.sendAppends(20);
    if (!Polling.waitUntil(() -> getStoredEnd(0, segmentId) == 144, DELIVERY_TIMEOUT)) {
      return false;
    }
    cluster.getProxy().getLink(writerZone, 0).setBlocked(true);
    writer.sendAppends(20);
    return true;
  }

  /** Leaves records 100 to 119 in zone 2 only, with no commit position. Returns their epoch. */
  private long commitRecordsThenKillWriterAndZone() throws Exception {
    startCluster(1);
    ScriptedWriter writer = startWriterProcess(LOG);
    writer.commitAppends(100);
    cluster.waitUntilHealthy();

    FaultCluster.setBlocked(cluster.getZoneLinks(0), true);
    FaultCluster.setBlocked(cluster.getLinksBetween(1, 2), true);
    writer.commitAppendsAndHalt(20);
    cluster.killNodes(cluster.getZoneNodes(1));
    cluster.getProxy().closeConnections();
    FaultCluster.setBlocked(cluster.getZoneLinks(0), false);
    FaultCluster.setBlocked(cluster.getLinksBetween(1, 2), false);
    return writer.getEpoch();
  }

  /** Asks one node directly, because a tail query would relay its records to the other zones. */
  private long getStoredEnd(int zoneIndex, QuorumLogId segmentId) {
    LocalNode node = cluster.getZoneNodes(zoneIndex).getFirst();
    CompletableFuture<Message> response = new CompletableFuture<>();
    try (NettyRuntime runtime =
        NettyRuntime.start("status", null, response::completeExceptionally)) {
      runtime.execute(
          () ->
              new NodeChannel(
                      runtime,
                      runtime,
                      node.address(),
                      Hello.ANY_CLUSTER,
                      node.id(),
                      TrafficClass.CONTROL,
                      new ChannelListener() {})
                  .request(
                      new GetStatus(segmentId, Long.MAX_VALUE),
                      OPERATION_TIMEOUT,
                      response::complete));
      return response.join() instanceof StatusResponse status ? status.state().position().end() : 0;
    }
  }

  private long getEndSequence(String log) {
    return client.openReader(log).getRange().join().endSequenceExclusive();
  }
}
