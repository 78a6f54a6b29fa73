package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.session.SessionLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** More connections start a large frame at once than the node's connection buffers can hold. */
class FrameReservationTest {
  private static final int FRAME_BYTES = Limits.MAX_RECORD_BYTES;
  private static final Duration STEP_DURATION = Duration.ofMillis(10);

  private final ScriptedCluster cluster =
      ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);

  @Test
  void completesAllFramesInOrderWithinTheLimit() {
    List<RawClient> senders = startFrames(64, FRAME_BYTES);

    for (int index = 0; index < senders.size(); index++) {
      List<RawClient> remaining = senders.subList(index, senders.size());
      int readingCount = (int) remaining.stream().filter(RawClient::isReadEnabled).count();
      assertThat((long) readingCount * FRAME_BYTES)
          .isBetween(1L, SessionLimits.EMBEDDED.bufferBytes() / 2);
      assertThat(remaining.subList(0, readingCount)).allMatch(RawClient::isReadEnabled);
      remaining.getFirst().finishFrame();
      cluster.runFor(STEP_DURATION);
    }

    assertThat(senders).noneMatch(RawClient::isClosed);
  }

  @Test
  void headersWithoutBodiesDelayNoFrame() {
    for (int count = 0; count < 100; count++) {
      new RawClient(cluster.getNode("a0"), "stalled")
          .startFrame(Limits.MAX_FRAME_BYTES, Frames.HEADER_BYTES);
    }

    assertThat(startFrames(1, FRAME_BYTES).getFirst().isReadEnabled()).isTrue();
  }

  @Test
  void admitsSmallFrameWhileLargeFramesWait() {
    assertThat(startFrames(64, FRAME_BYTES).getLast().isReadEnabled()).isFalse();

    assertThat(startFrames(1, 100 << 10).getFirst().isReadEnabled()).isTrue();
  }

  @Test
  void admitsMediumFrameBesideSlowSendersOfLargeFrames() {
    startFrames(20, FRAME_BYTES);

    assertThat(startFrames(1, 300 << 10).getFirst().isReadEnabled()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "KI-590: a connection's speed is unknown before its first large frame",
      withExceptions = AssertionError.class)
  void admitsFirstLargeFrameOfNewConnectionBesideSlowSenders() {
    startFrames(20, FRAME_BYTES);
    cluster.runFor(Duration.ofMillis(400));

    assertThat(startFrames(1, FRAME_BYTES).getFirst().isReadEnabled()).isTrue();
  }

  @Test
  void admitsLargeFrameBesideSlowSendersOnlyIfItsSenderWasFast() {
    List<RawClient> senders = startFrames(2, FRAME_BYTES);
    RawClient fastSender = senders.getFirst();
    RawClient slowSender = senders.getLast();
    fastSender.finishFrame();
    cluster.runFor(Duration.ofSeconds(1));
    slowSender.finishFrame();
    startFrames(20, FRAME_BYTES);

    slowSender.startFrame(300 << 10, 16 << 10);
    fastSender.startFrame(FRAME_BYTES, 16 << 10);

    assertThat(slowSender.isReadEnabled()).isFalse();
    assertThat(fastSender.isReadEnabled()).isTrue();
  }

  @Test
  void completesPriorityFramesWithinTheLimitWhileSlowSendersHoldTheirReservations() {
    List<RawClient> slowSenders = startFrames(20, FRAME_BYTES);
    List<RawClient> senders = startFrames(12, 1 << 20);

    for (int index = 0; index < senders.size(); index++) {
      long readingCount = senders.stream().skip(index).filter(RawClient::isReadEnabled).count();
      assertThat(readingCount << 20).isLessThanOrEqualTo(SessionLimits.EMBEDDED.bufferBytes() / 16);
      assertThat(senders.get(index).isReadEnabled()).isTrue();
      senders.get(index).finishFrame();
      cluster.runFor(STEP_DURATION);
    }

    assertThat(slowSenders).noneMatch(RawClient::isClosed);
  }

  @Test
  void disconnectsOnlyStalledSendersWhoseReservationsOthersWaitFor() {
    List<RawClient> senders = startFrames(30, FRAME_BYTES);

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(senders.getFirst().isClosed()).isTrue();
    assertThat(senders.getLast().isClosed()).isFalse();
    assertThat(senders.getLast().isReadEnabled()).isTrue();
  }

  @Test
  void closedConnectionsReleaseReservationsAndLeaveTheQueue() {
    List<RawClient> senders = startFrames(64, FRAME_BYTES);

    senders.subList(0, 63).reversed().forEach(RawClient::close);
    cluster.runFor(STEP_DURATION);

    assertThat(senders.getLast().isReadEnabled()).isTrue();
  }

  @Test
  void keepsWaitingConnectionAliveBehindSlowSenders() {
    List<RawClient> senders = startFrames(20, FRAME_BYTES);
    RawClient waiting = senders.getLast();

    // The 50 s exceed the timeout for silent connections.
    for (int count = 0; count < 20; count++) {
      waiting.drainResponses();
      for (int step = 0; step < 10; step++) {
        senders.stream()
            .filter(RawClient::isReadEnabled)
            .forEach(sender -> sender.continueFrame(64 << 10, FRAME_BYTES));
        cluster.runFor(Duration.ofMillis(250));
      }
      assertThat(waiting.getQueuedBytes()).isPositive();
    }

    assertThat(waiting.isReadEnabled()).isFalse();
    assertThat(waiting.getLastResponse()).isInstanceOf(StateNotice.class);
    assertThat(senders).noneMatch(RawClient::isClosed);
  }

  private List<RawClient> startFrames(int senderCount, int frameBytes) {
    List<RawClient> senders = new ArrayList<>();
    for (int count = 0; count < senderCount; count++) {
      senders.add(new RawClient(cluster.getNode("a0"), "writer"));
      senders.getLast().startFrame(frameBytes, 16 << 10);
    }
    return senders;
  }
}
