package io.puffinwal.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.testkit.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the simulator cannot show: real threads, interrupts and blocking calls. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OwnerGroupTest {
  private static final String LOG_NAME = "counter";

  private static final class Counter implements LogState {
    long value;

    @Override
    public void applyRecord(long sequence, byte[] payload) {
      value += payload[0];
    }

    @Override
    public void writeSnapshot(DataOutputStream output) throws IOException {
      output.writeLong(value);
    }

    @Override
    public void loadSnapshot(DataInputStream input) throws IOException {
      value = input.readLong();
    }
  }

  @AutoClose private final TestCluster cluster = TestCluster.start();

  @AutoClose
  private final PuffinClient client =
      PuffinClient.createBuilder(cluster.getEndpoints())
          .setOperationTimeout(Duration.ofMinutes(1))
          .build();

  @Test
  void concurrentRequestsSeeConsecutiveStatesAndTheNextMemberContinues() throws Exception {
    OwnerGroup<Counter> first = createBuilder().setSnapshotIntervalBytes(1000).joinGroup().join();
    waitUntil(() -> !first.listServedLogs().isEmpty());

    List<CompletableFuture<Long>> responses =
        IntStream.range(0, 2000).parallel().mapToObj(_ -> increment(first)).toList();

    assertThat(responses.stream().mapToInt(response -> response.join().intValue()).sorted())
        .isEqualTo(IntStream.rangeClosed(1, 2000).boxed().toList());
    waitUntil(() -> client.openReader(LOG_NAME).getRange().join().startSequenceInclusive() > 0);
    first.close();
    assertThat(first.waitForTermination().join()).isInstanceOf(ClosedException.class);
    assertThatThrownBy(increment(first)::join).hasCauseInstanceOf(NotOwnerException.class);
    try (OwnerGroup<Counter> second =
            createBuilder().setAddress("host:1").setZone("a").joinGroup().join();
        GroupRouter router = GroupRouter.open(client, "counters").join()) {
      waitUntil(() -> !second.listServedLogs().isEmpty());
      assertThat(increment(second).join()).isEqualTo(2001);
      waitUntil(() -> router.findOwner(LOG_NAME).isPresent());
      assertThat(router.findOwner(LOG_NAME)).contains(new GroupMember("host:1", "a", "host:1"));
      assertThat(GroupRouter.listGroups(client).join()).containsExactly("counters");
    }
  }

  @Test
  void snapshotIsNotDatedBeforeTheRecordsThatItCovers() throws Exception {
    try (OwnerGroup<Counter> group =
        createBuilder().setSnapshotIntervalBytes(1).joinGroup().join()) {
      waitUntil(() -> !group.listServedLogs().isEmpty());
      long causeMillis = System.currentTimeMillis() + 3000;

      long effectMillis =
          group
              .submitRequest(
                  LOG_NAME,
                  (_, log) -> {
                    log.raiseTimestamp(causeMillis);
                    return log.appendRecord(new byte[1])
                        .thenApply(_ -> log.getLastTimestampMillis());
                  })
              .join();

      waitUntil(() -> group.getMetrics().snapshotCount() > 0);
      assertThat(effectMillis).isGreaterThanOrEqualTo(causeMillis);
      assertThat(client.openReader("_snapshots/counters/" + LOG_NAME).readRecords(0, 1, 1).join())
          .hasSize(2)
          .allMatch(record -> record.timestampMillis() >= effectMillis);
    }
  }

  @Test
  void blockedRequestIsInterruptedAndTheLogIsRebuilt() throws Exception {
    try (OwnerGroup<Counter> group =
        createBuilder().setCallbackTimeout(Duration.ofSeconds(3)).joinGroup().join()) {
      waitUntil(() -> !group.listServedLogs().isEmpty());
      increment(group).join();
      CountDownLatch interruption = new CountDownLatch(1);

      CompletableFuture<Long> blocked =
          group.readState(
              LOG_NAME,
              counter -> {
                try {
                  Thread.sleep(Long.MAX_VALUE);
                } catch (InterruptedException e) {
                  interruption.countDown();
                }
                counter.value = -1;
                return counter.value;
              });

      assertThatThrownBy(blocked::join).hasCauseInstanceOf(UnavailableException.class);
      interruption.await();
      waitUntil(() -> !group.listServedLogs().isEmpty());
      assertThat(group.readState(LOG_NAME, counter -> counter.value).join()).isEqualTo(1);
    }
  }

  @Test
  void stagesOfAnAbandonedRequestDoNotBlockTheMember() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (OwnerGroup<Counter> group =
        createBuilder().setCallbackTimeout(Duration.ofSeconds(3)).joinGroup().join()) {
      waitUntil(() -> !group.listServedLogs().isEmpty());
      CountDownLatch stageStart = new CountDownLatch(1);

      var _ =
          group
              .readState(LOG_NAME, _ -> release.join())
              .whenComplete(
                  (_, _) -> {
                    stageStart.countDown();
                    release.join();
                  });

      stageStart.await();
      waitUntil(() -> !group.listServedLogs().isEmpty());
      assertThat(increment(group).join()).isEqualTo(1);
      release.complete(true);
    }
  }

  @Test
  void blockedSnapshotStoreDelaysNoRequest() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    CountDownLatch saveStart = new CountDownLatch(1);
    SnapshotStore store =
        new SnapshotStore() {
          @Override
          public CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot) {
            saveStart.countDown();
            release.join();
            return CompletableFuture.failedFuture(new IOException("Injected failure"));
          }

          @Override
          public CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
        };
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        OwnerGroup<Counter> group =
            createBuilder()
                .setCallbackExecutor(executor)
                .setSnapshotStore(store)
                .setSnapshotIntervalBytes(1)
                .joinGroup()
                .join()) {
      waitUntil(() -> !group.listServedLogs().isEmpty());
      increment(group).join();
      saveStart.await();

      CompletableFuture<Long> response =
          increment(group).whenComplete((_, _) -> release.complete(true));

      assertThat(response.join()).isEqualTo(2);
    }
  }

  @Test
  void loadsOverlapOnAnApplicationsExecutor() throws Exception {
    List<String> logNames = IntStream.range(0, 100).mapToObj(index -> "counter-" + index).toList();
    Phaser allLoadsStarted = new Phaser(logNames.size());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        OwnerGroup<Counter> group =
            OwnerGroup.createBuilder(
                    client,
                    "counters",
                    _ -> {
                      allLoadsStarted.arriveAndAwaitAdvance();
                      return new Counter();
                    })
                .setLogNames(logNames)
                .setCallbackExecutor(executor)
                .setCallbackTimeout(Duration.ofMinutes(10))
                .joinGroup()
                .join()) {

      waitUntil(() -> group.listServedLogs().size() == logNames.size());

      assertThat(allLoadsStarted.getPhase()).isEqualTo(1);
    }
  }

  @Test
  void fencedOwnerRevealsNeitherAResultNorAnException() throws Exception {
    try (OwnerGroup<Counter> group = createBuilder().joinGroup().join()) {
      waitUntil(() -> !group.listServedLogs().isEmpty());
      CompletableFuture<Long> failure = new CompletableFuture<>();
      CompletableFuture<Long> result = new CompletableFuture<>();
      List<CompletableFuture<Long>> responses =
          List.of(
              group.submitRequest(LOG_NAME, (_, _) -> failure),
              group.submitRequest(LOG_NAME, (_, _) -> result));

      cluster.fenceLog(LOG_NAME);
      failure.completeExceptionally(new IllegalArgumentException("Insufficient funds"));
      result.complete(0L);

      assertThat(responses)
          .allSatisfy(
              response ->
                  assertThatThrownBy(response::join).hasCauseInstanceOf(NotOwnerException.class));
    }
  }

  @Test
  void requestRevealsNothingOfAStateThatHasThrown() throws Exception {
    try (OwnerGroup<Counter> group = createBuilder().joinGroup().join()) {
      waitUntil(() -> !group.listServedLogs().isEmpty());

      // Counter throws for an empty record.
      CompletableFuture<Long> response =
          group.submitRequest(
              LOG_NAME,
              (counter, log) ->
                  log.appendRecord(new byte[] {1})
                      .thenCompose(_ -> log.appendRecord(new byte[0]))
                      .handle((_, _) -> counter.value));

      assertThatThrownBy(response::join).hasCauseInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void joinFailsWithAClosedClient() {
    client.close();

    assertThatThrownBy(createBuilder().joinGroup()::join)
        .isInstanceOf(CompletionException.class)
        .hasCauseInstanceOf(ClosedException.class);
  }

  @Test
  void builderNamesTheInvalidParameter() {
    assertThatThrownBy(() -> OwnerGroup.createBuilder(client, "a/b", _ -> new Counter()))
        .hasMessageContaining("groupName");
    assertThatThrownBy(() -> createBuilder().setLogNames(List.of("line\nfeed")))
        .hasMessageContaining("logName");
    assertThatThrownBy(() -> createBuilder().setFailureTimeout(Duration.ZERO))
        .hasMessageContaining("failureTimeout");
    assertThatThrownBy(OwnerGroup.createBuilder(client, "a", _ -> new Counter())::joinGroup)
        .hasMessageContaining("setLogNames");
  }

  private OwnerGroupBuilder<Counter> createBuilder() {
    return OwnerGroup.createBuilder(client, "counters", _ -> new Counter())
        .setLogNames(List.of(LOG_NAME));
  }

  private static CompletableFuture<Long> increment(OwnerGroup<Counter> group) {
    return group.submitRequest(
        LOG_NAME, (counter, log) -> log.appendRecord(new byte[] {1}).thenApply(_ -> counter.value));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
