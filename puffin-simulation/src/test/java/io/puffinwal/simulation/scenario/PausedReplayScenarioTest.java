package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A replay whose view lists a segment of which the nodes no longer keep a tombstone. */
@Tag("slow")
class PausedReplayScenarioTest extends DirectClientScenario {
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  @RepeatedTest(SEED_COUNT)
  void reportsTheTruncation() {
    startCluster(1);
    PuffinClient owner = connectClient();
    for (int epoch = 1; epoch <= 10; epoch++) {
      appendToLogs(owner, 1, 2_000);
    }
    SimulatedProcess process = startClient().getProcess();
    connectClient(
            process, network.createEndpoint(process), builder -> builder.setReadAheadBytes(1024))
        .openReader("ledger/0")
        .replayRecords(0, 10)
        .subscribe(new PausedSubscriber());
    runMillis(1_000);
    waitForResult(appendToLogs(owner, 1, 1).getFirst().truncateLog(10));
    runMillis(90_000);

    subscription.join().request(Long.MAX_VALUE);

    assertThat(waitForResult(failure)).isInstanceOf(TruncatedException.class);
  }

  private final class PausedSubscriber implements Flow.Subscriber<List<LogRecord>> {
    @Override
    public void onSubscribe(Flow.Subscription newSubscription) {
      subscription.complete(newSubscription);
    }

    @Override
    public void onNext(List<LogRecord> page) {}

    @Override
    public void onError(Throwable cause) {
      failure.complete(cause);
    }

    @Override
    public void onComplete() {
      failure.completeExceptionally(new AssertionError("The replay has read truncated records."));
    }
  }
}
