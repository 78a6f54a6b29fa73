package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** An idle owner verifies its ownership. */
class OwnershipScenarioTest extends Scenario {
  private SimulatedWriter writer;

  @BeforeEach
  void openLog() {
    startCluster(1);
    writer = openWriter();
    commitRecords(writer, 1);
    runMillis(100);
  }

  @RepeatedTest(SEED_COUNT)
  void failsWhenOnlyOneZoneOfItsQuorumKnowsTheSuccessor() {
    suspendRepair();
    SimulatedClient successor = startClient();
    waitForValue(successor.getRange(log));
    disconnect(successor, ZONE_A);
    disconnect(writer.getClient(), ZONE_C);
    waitForValue(writer.verifyOwnership());
    waitForValue(successor.openWriter(log, 0));
    assertThat(writer.isTerminated()).isFalse();

    assertThat(waitForFailure(writer.verifyOwnership())).isInstanceOf(FencedException.class);
    assertThat(writer.isFenced()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void doesNotShareAQueryThatPrecedesTheCall() {
    HeldMessages votes =
        holdMessages(matchReceiver(writer.getClient()).and(matchType(MessageType.APPEND_RESPONSE)));
    Operation<Long> earlierCall = writer.verifyOwnership();
    waitUntil(() -> votes.getCount() >= 3);
    openWriter();
    Operation<Long> laterCall = writer.verifyOwnership();
    runMillis(1);
    votes.release();

    assertThat(waitForFailure(earlierCall)).isNull();
    assertThat(waitForFailure(laterCall)).isInstanceOf(FencedException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void countsNoEarlierAcknowledgementOfASealedReplica() {
    // The nodes refuse the frames, so each truncation is repeated as a quorum call.
    dropMessages(matchType(MessageType.BIND_SLOTS));
    writer = openWriter();
    waitForValue(writer.verifyOwnership());
    suspendRepair();
    SimulatedClient successor = startClient();
    waitForValue(successor.getRange(log));
    disconnect(successor, ZONE_A);
    HeldMessages markers =
        holdMessages(matchSender(successor).and(matchSegmentRequests(MessageType.APPEND)));
    successor.openWriter(log, 0);
    waitUntil(() -> markers.getCount() > 0);

    HeldMessages requests =
        holdMessages(
            matchSender(writer.getClient())
                .and(matchReceiverZones(ZONE_B, ZONE_C))
                .and(delivery -> delivery.message() instanceof Append));
    Operation<Long> call = writer.verifyOwnership();
    waitUntil(() -> requests.getCount() > 0);
    runMillis(20);

    requests.release();

    assertThat(waitForFailure(call)).isInstanceOf(FencedException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void concurrentCallsShareTwoQueries() {
    HeldMessages requests =
        recordMessages(matchSender(writer.getClient()).and(matchType(MessageType.APPEND)));

    Stream.generate(writer::verifyOwnership).limit(16).toList().forEach(this::waitForValue);

    assertThat(requests.getCount()).isBetween(4, 6);
  }

  @RepeatedTest(SEED_COUNT)
  void timesOutWithoutAMajorityAndLeavesTheWriterUsable() {
    Runnable reconnect = disconnect(writer.getClient(), ZONE_A, ZONE_B);
    assertThat(waitForFailure(writer.verifyOwnership())).isInstanceOf(UnavailableException.class);
    reconnect.run();

    waitForValue(writer.verifyOwnership());
    commitRecords(writer, 1);
  }

  @RepeatedTest(SEED_COUNT)
  void failsAfterTheWriterIsClosed() {
    writer.close();

    assertThat(waitForFailure(writer.verifyOwnership())).isInstanceOf(ClosedException.class);
  }

  private Throwable waitForFailure(Operation<Long> operation) {
    waitUntil(operation::isDone);
    return operation.getFailure();
  }
}
