package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.RepeatedTest;

/** A writer's waits end when their condition holds, and use no memory afterwards. */
class WriterWaitScenarioTest extends DirectClientScenario {
  private SimulatedClient owner;

  @RepeatedTest(1)
  void largeCapacityWaitDelaysNoSmallerOne() {
    PuffinClient client = startOwner(null);
    List<LogWriter> writers = appendToLogs(client, 4, 1);
    disconnect(owner, ZONE_B, ZONE_C);
    var stalled = writers.get(0).appendRecord(new byte[2 << 20]);
    var large = writers.get(1).waitForCapacity(2 << 20);
    var filler = writers.get(2).appendRecord(new byte[(2 << 20) - 1000]);
    var small = writers.get(1).waitForCapacity(10_000);
    var otherSmall = writers.get(3).waitForCapacity(10_000);
    runMillis(100);
    assertThat(List.of(small, otherSmall)).noneMatch(CompletableFuture::isDone);

    writers.get(2).close();
    runMillis(100);

    assertThat(List.of(filler, small, otherSmall)).allMatch(CompletableFuture::isDone);
    assertThat(List.of(stalled, large)).noneMatch(CompletableFuture::isDone);
  }

  @RepeatedTest(1)
  void retainsNoCallThatHasEndedDuringAnOutage() {
    assertRetainsNoEndedCall(null);
  }

  @RepeatedTest(1)
  void retainsNoCallThatHasEndedOnACallbackExecutor() {
    assertRetainsNoEndedCall(task -> owner.getProcess().execute(task));
  }

  @RepeatedTest(1)
  void idleWriterLearnsOfItsSuccessorWhileTheTombstoneGenerationIsConstant() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofDays(1)));
    List<LogWriter> writers = appendToLogs(connectClient(), 2, 1);
    waitForResult(connectClient().openWriter(writers.get(0).getName()));

    assertThat(waitForResult(writers.get(0).waitForTermination()))
        .isInstanceOf(FencedException.class);
    runMillis(11_000);
    assertThat(writers.get(1).waitForTermination()).isNotDone();
  }

  private void assertRetainsNoEndedCall(Executor executor) {
    LogWriter writer = appendToLogs(startOwner(executor), 1, 1).getFirst();
    disconnect(owner, ZONE_B, ZONE_C);
    var pending = writer.appendRecord(new byte[2 << 20]);
    var inFlight = writer.verifyOwnership();
    runMillis(10);
    List<WeakReference<Object>> references = startAndAbandonCalls(writer);
    runMillis(60_000);
    System.gc();

    assertThat(inFlight).isCompletedExceptionally();
    assertThat(references).map(reference -> reference.refersTo(null)).containsOnly(true);
    network.heal();
    assertThat(waitForResult(pending)).isOne();
    waitUntil(() -> writer.getStartSequence() == 1);
  }

  private List<WeakReference<Object>> startAndAbandonCalls(LogWriter writer) {
    var commit = writer.waitForCommit();
    var capacity = writer.waitForCapacity(2 << 20);
    runMillis(10);
    assertThat(commit.cancel(false) && capacity.cancel(false)).isTrue();
    return List.of(
        new WeakReference<>(commit),
        new WeakReference<>(capacity),
        new WeakReference<>(writer.verifyOwnership()),
        new WeakReference<>(writer.truncateLog(1)));
  }

  /** Without an {@code executor}, callbacks run on the event loop. */
  private PuffinClient startOwner(Executor executor) {
    startCluster(createLargeSettings(1));
    owner = startClient();
    return connectClient(
        owner.getProcess(),
        network.createEndpoint(owner.getProcess()),
        builder ->
            (executor == null ? builder : builder.setCallbackExecutor(executor))
                .setMaxPendingBytes(4 << 20));
  }
}
