package io.puffinwal.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.client.internal.handover.Standby;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys and the warm-up on real threads, with a callback executor. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandoverTest {
  private static final String LOG_NAME = "ledger/0";
  private static final byte[] PAYLOAD = {1};

  private final TestCluster cluster = TestCluster.start();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final PuffinClient client =
      PuffinClient.createBuilder(cluster.getEndpoints())
          .setOperationTimeout(Duration.ofMinutes(2))
          .setCallbackExecutor(executor)
          .build();
  private final LogWriter owner = client.openWriter(LOG_NAME).join();
  private final List<LogRecord> records = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeCluster() {
    client.close();
    executor.shutdown();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"COMMITTED, 2", "ABSENT, 1"})
  void deliversAnUnknownAppendOnlyIfItCommits(AppendOutcome outcome, int expectedCount) {
    owner.appendRecord(PAYLOAD).join();
    LogStandby standby = client.openStandby(LOG_NAME, 0, records::addAll);
    standby.waitForCatchUp().join();
    cluster.forceUnknownOutcome(LOG_NAME, outcome);
    assertThatThrownBy(owner.appendRecord(PAYLOAD)::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class);

    LogWriter successor = standby.takeOverLog().join();

    assertThat(successor.appendRecord(PAYLOAD).join()).isEqualTo(expectedCount);
    assertThat(records).hasSize(expectedCount);
    assertThatThrownBy(standby::takeOverLog).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void takesOverEveryLogWhileItsReleaseBlocks() throws Exception {
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    var ownerResponse = new CompletableFuture<Boolean>();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofSeconds(30))
            .setCallbackExecutor(executor)
            .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      try {
        for (CompletableFuture<LogWriter> takeover :
            successor.handOverLogs(
                standbys, name -> CompletableFuture.completedFuture(ownerResponse.join()))) {
          assertThat(takeover.get(2, TimeUnit.MINUTES).getEpoch()).isGreaterThan(1);
        }
      } finally {
        ownerResponse.complete(true);
      }
    }
  }

  @Test
  void blocksOneThreadForTheReleasesOfAnOwnerThatIsPresumedDead() {
    List<String> names = IntStream.range(0, 60).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    var ownerResponse = new CompletableFuture<Boolean>();
    // The first 16 releases block a thread each, and the later ones must leave one of two.
    try (ExecutorService boundedExecutor = Executors.newFixedThreadPool(18);
        PuffinClient successor =
            PuffinClient.createBuilder(cluster.getEndpoints())
                .setOperationTimeout(Duration.ofSeconds(30))
                .setCallbackExecutor(boundedExecutor)
                .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      try {
        for (CompletableFuture<LogWriter> takeover :
            successor.handOverLogs(
                standbys, name -> CompletableFuture.completedFuture(ownerResponse.join()))) {
          assertThat(takeover).succeedsWithin(Duration.ofMinutes(2));
        }
      } finally {
        ownerResponse.complete(true);
      }
    }
  }

  @Test
  @Tag("slow")
  void requestsEveryReleaseOfAnOwnerThatAnswersAfterOneFailure() {
    assertThat(countReleasedTakeovers(/* closingCallIndex= */ -1)).isEqualTo(127);
  }

  @Test
  @Tag("slow")
  void requestsEveryReleaseAlthoughAStandbyClosesDuringItsOwn() {
    assertThat(countReleasedTakeovers(/* closingCallIndex= */ 20)).isEqualTo(126);
  }

  /** The first release fails, and the call at {@code closingCallIndex} closes its standby. */
  private long countReleasedTakeovers(int closingCallIndex) {
    // With calls of 3 s, the 128 releases take 24 s on 16 threads, and their timeout is 15 s.
    List<String> names = IntStream.range(0, 128).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    var requestCount = new AtomicInteger();
    var closedIndex = new AtomicInteger(-1);
    List<String> releasedNames = new CopyOnWriteArrayList<>();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofSeconds(30))
            .setCallbackExecutor(executor)
            .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      List<CompletableFuture<LogWriter>> takeovers =
          successor.handOverLogs(
              standbys,
              name -> {
                int callIndex = requestCount.getAndIncrement();
                if (callIndex == 0) {
                  throw new IllegalStateException("The first release fails.");
                }
                if (callIndex == closingCallIndex) {
                  closedIndex.set(names.indexOf(name));
                  standbys.get(closedIndex.get()).close();
                }
                new CompletableFuture<>().completeOnTimeout(true, 3, TimeUnit.SECONDS).join();
                releasedNames.add(name);
                return CompletableFuture.completedFuture(true);
              });
      List<CompletableFuture<Boolean>> releasedFlags =
          takeovers.stream()
              .map(
                  takeover ->
                      takeover.thenApply(writer -> releasedNames.contains(writer.getName())))
              .toList();

      return IntStream.range(0, names.size())
          .filter(
              index ->
                  releasedFlags
                      .get(index)
                      .exceptionally(
                          failure -> {
                            assertThat(index).as("%s", failure).isEqualTo(closedIndex.get());
                            return false;
                          })
                      .join())
          .count();
    }
  }

  @Test
  @Tag("slow")
  void takesOverEveryLogIfAReleaseBlocksAfterOneFailure() throws InterruptedException {
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    List<String> firstNames = names.subList(0, 16);
    var firstRequests = new CountDownLatch(firstNames.size());
    var failedRelease = new CompletableFuture<Boolean>();
    var otherReleases = new CompletableFuture<Boolean>();
    var blockedCallStart = new CompletableFuture<Boolean>();
    var blockedCallEnd = new CompletableFuture<Boolean>();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofSeconds(30))
            .setCallbackExecutor(executor)
            .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      try {
        List<CompletableFuture<LogWriter>> takeovers =
            successor.handOverLogs(
                standbys,
                name -> {
                  if (firstNames.contains(name)) {
                    firstRequests.countDown();
                    return name.equals(LOG_NAME) ? failedRelease : otherReleases;
                  }
                  blockedCallStart.complete(true);
                  return CompletableFuture.completedFuture(blockedCallEnd.join());
                });
        firstRequests.await();
        failedRelease.completeExceptionally(new IllegalStateException("The first release fails."));
        blockedCallStart.join();
        // These results interrupt the consecutive failures.
        otherReleases.complete(true);

        takeovers.forEach(takeover -> assertThat(takeover).succeedsWithin(Duration.ofMinutes(2)));
      } finally {
        blockedCallEnd.complete(true);
      }
    }
  }

  @Test
  void closedStandbyAddsNoBlockedCallBeforeAFailure() throws InterruptedException {
    List<String> names = IntStream.range(0, 17).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    var startedCalls = new Semaphore(0);
    var callEnd = new CompletableFuture<Boolean>();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofMinutes(10))
            .setCallbackExecutor(executor)
            .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      try {
        List<CompletableFuture<LogWriter>> takeovers =
            successor.handOverLogs(
                standbys,
                name -> {
                  startedCalls.release();
                  return CompletableFuture.completedFuture(callEnd.join());
                });
        startedCalls.acquire(16);

        standbys.get(0).close();

        assertThatThrownBy(takeovers.getFirst()::join).hasCauseInstanceOf(ClosedException.class);
        standbys.getLast().waitForCatchUp().join();
        assertThat(startedCalls.tryAcquire(3, TimeUnit.SECONDS)).as("a 17th call").isFalse();
        callEnd.complete(true);
        assertThat(takeovers.getLast()).succeedsWithin(Duration.ofMinutes(2));
      } finally {
        callEnd.complete(true);
      }
    }
  }

  @Test
  @Tag("slow")
  void takesOverTheOtherLogsWhileTheCallsOf16ClosedStandbysBlock() throws InterruptedException {
    List<String> names = IntStream.range(0, 17).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    var startedCalls = new Semaphore(0);
    var callEnd = new CompletableFuture<Boolean>();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofSeconds(30))
            .setCallbackExecutor(executor)
            .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      try {
        List<CompletableFuture<LogWriter>> takeovers =
            successor.handOverLogs(
                standbys,
                _ -> {
                  startedCalls.release();
                  return CompletableFuture.completedFuture(callEnd.join());
                });
        startedCalls.acquire(16);

        standbys.subList(0, 16).forEach(LogStandby::close);

        assertThat(takeovers.getLast()).succeedsWithin(Duration.ofMinutes(2));
        assertThat(startedCalls.availablePermits()).isZero();
      } finally {
        callEnd.complete(true);
      }
    }
  }

  @Test
  void atMost16CallsBlockAfterAFailure() throws InterruptedException {
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    var firstCalls = new CountDownLatch(16);
    var failedRelease = new CompletableFuture<Boolean>();
    var laterCallCount = new AtomicInteger();
    var blockedCalls = new Semaphore(0);
    var callEnd = new CompletableFuture<Boolean>();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofMinutes(10))
            .setCallbackExecutor(executor)
            .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      try {
        List<CompletableFuture<LogWriter>> handovers =
            successor.handOverLogs(
                standbys,
                name -> {
                  firstCalls.countDown();
                  if (name.equals(LOG_NAME)) {
                    return failedRelease;
                  }
                  if (names.indexOf(name) < 16 || laterCallCount.getAndIncrement() > 0) {
                    blockedCalls.release();
                    callEnd.join();
                  }
                  return CompletableFuture.completedFuture(true);
                });
        firstCalls.await();

        failedRelease.completeExceptionally(new IllegalStateException("The first release fails."));

        blockedCalls.acquire(15);
        // The one later call that returns may be the last standby's, which then takes over.
        standbys
            .getLast()
            .waitForCatchUp()
            .exceptionallyCompose(_ -> handovers.getLast().thenRun(() -> {}))
            .join();
        assertThat(blockedCalls.tryAcquire(2, 3, TimeUnit.SECONDS)).as("17 calls").isFalse();
      } finally {
        callEnd.complete(true);
      }
    }
  }

  @Test
  @Tag("slow")
  void requestsEveryReleaseAlthoughTwoStandbysCloseDuringTheirOwn() {
    // With calls of 3 s, the 320 releases take 60 s on 16 threads, and their timeout is 15 s.
    List<String> names = IntStream.range(0, 320).mapToObj(index -> "ledger/" + index).toList();
    names.stream().map(client::openWriter).toList().forEach(CompletableFuture::join);
    var requestCount = new AtomicInteger();
    var failureCount = new AtomicInteger();
    var secondFailure = new CompletableFuture<Boolean>();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofSeconds(30))
            .setCallbackExecutor(executor)
            .build()) {
      List<LogStandby> standbys =
          names.stream().map(name -> successor.openStandby(name, 0, records::addAll)).toList();
      successor
          .handOverLogs(
              standbys,
              name -> {
                int callIndex = requestCount.getAndIncrement();
                if (callIndex == 0) {
                  throw new IllegalStateException("The first release fails.");
                }
                if (callIndex == 20 || callIndex == 21) {
                  standbys.get(names.indexOf(name)).close();
                  secondFailure.join();
                }
                new CompletableFuture<>().completeOnTimeout(true, 3, TimeUnit.SECONDS).join();
                return CompletableFuture.completedFuture(true);
              })
          .stream()
          .map(
              takeover ->
                  takeover.handle(
                      (writer, failure) ->
                          failure != null
                              && failureCount.incrementAndGet() == 2
                              && secondFailure.complete(true)))
          .toList()
          .forEach(CompletableFuture::join);
      secondFailure.complete(true);

      assertThat(requestCount).hasValue(names.size());
    }
  }

  @Test
  void releasesNoLogWhoseStandbyWasClosedWhileItsTaskWasQueued() throws InterruptedException {
    // The standby is closed before the first task, the second, and so on, until the release is
    // first.
    boolean isReleased = false;
    for (int taskCount = 0; !isReleased; taskCount++) {
      BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
      var currentExecutor = new AtomicReference<Executor>(tasks::add);
      List<String> releasedNames = new CopyOnWriteArrayList<>();
      try (PuffinClient successor =
          PuffinClient.createBuilder(cluster.getEndpoints())
              .setOperationTimeout(Duration.ofMinutes(2))
              .setCallbackExecutor(task -> currentExecutor.get().execute(task))
              .build()) {
        LogStandby standby = successor.openStandby(LOG_NAME, 0, records::addAll);
        CompletableFuture<LogWriter> takeover =
            successor
                .handOverLogs(
                    List.of(standby),
                    name -> {
                      releasedNames.add(name);
                      return new CompletableFuture<Boolean>();
                    })
                .getFirst();
        for (int count = 0; count < taskCount && releasedNames.isEmpty(); count++) {
          tasks.take().run();
        }
        isReleased = !releasedNames.isEmpty();
        standby.close();
        while (!takeover.isDone()) {
          Optional.ofNullable(tasks.poll(10, TimeUnit.MILLISECONDS)).ifPresent(Runnable::run);
        }
        currentExecutor.set(executor);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
          task.run();
        }

        assertThat(takeover).isCompletedExceptionally();
        assertThat(releasedNames).hasSize(isReleased ? 1 : 0);
      }
    }
    assertThat(owner.appendRecord(PAYLOAD).join()).isZero();
  }

  @Test
  void returnsTheWriterOnlyAfterARunningHandlerCall() {
    var handlerStart = new CompletableFuture<Boolean>();
    var handlerEnd = new CompletableFuture<Boolean>();
    owner.appendRecord(PAYLOAD).join();
    LogStandby standby =
        client.openStandby(
            LOG_NAME,
            0,
            page -> {
              handlerStart.complete(true);
              handlerEnd.join();
              records.addAll(page);
            });
    handlerStart.join();
    owner.appendRecord(PAYLOAD).join();

    CompletableFuture<LogWriter> takeover = standby.takeOverLog();
    while (client.getMetrics().openedWriterCount() < 2) {
      client.openReader(LOG_NAME).getRange().join();
    }
    assertThat(takeover).isNotDone();
    handlerEnd.complete(true);

    assertThat(takeover.join().getSettledEndSequence()).isEqualTo(2);
    assertThat(records).extracting(LogRecord::sequence).containsExactly(0L, 1L);
  }

  @Test
  void failsAHandoverOnlyAfterARunningHandlerCall() {
    var handlerStart = new CompletableFuture<Boolean>();
    var handlerEnd = new CompletableFuture<Boolean>();
    owner.appendRecord(PAYLOAD).join();
    try (PuffinClient successor =
        PuffinClient.createBuilder(cluster.getEndpoints())
            .setOperationTimeout(Duration.ofSeconds(1))
            .setCallbackExecutor(executor)
            .build()) {
      LogStandby standby =
          successor.openStandby(
              LOG_NAME,
              0,
              _ -> {
                handlerStart.complete(true);
                handlerEnd.join();
              });
      handlerStart.join();
      cluster.loseMajority();

      CompletableFuture<Long> nextSequenceAtFailure =
          successor
              .handOverLogs(List.of(standby), _ -> new CompletableFuture<>())
              .getFirst()
              .handle((_, _) -> standby.getNextSequence());
      // The handover's query is older, so it has timed out before this one.
      assertThatThrownBy(successor.openReader(LOG_NAME).getRange()::join)
          .hasCauseInstanceOf(UnavailableException.class);
      handlerEnd.complete(true);

      assertThat(nextSequenceAtFailure.join()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsACatchUpOnlyAfterTheReplaysHandlerCall(boolean isClosed) {
    var tailCallStart = new CompletableFuture<Boolean>();
    var tailCallEnd = new CompletableFuture<Boolean>();
    var replayCallStart = new CompletableFuture<Boolean>();
    var replayCallEnd = new CompletableFuture<Boolean>();
    owner.appendRecord(PAYLOAD).join();
    var open = new CompletableFuture<LogWriter>();
    LogStandby standby =
        new Standby(
            stubOpenWriterAfter(open),
            LOG_NAME,
            0,
            page -> {
              boolean isTail = page.getFirst().sequence() == 0;
              (isTail ? tailCallStart : replayCallStart).complete(true);
              (isTail ? tailCallEnd : replayCallEnd).join();
            });
    tailCallStart.join();
    owner.appendRecord(PAYLOAD).join();
    CompletableFuture<LogWriter> takeover = standby.takeOverLog();
    // This stops the tail on the test thread, so only the replay can deliver sequence 1.
    open.complete(client.openWriter(LOG_NAME).join());
    tailCallEnd.complete(true);
    replayCallStart.join();

    if (isClosed) {
      standby.close();
    }
    CompletableFuture<Void> catchUp = standby.waitForCatchUp();
    CompletableFuture<Long> nextSequenceAtFailure =
        catchUp.handle((_, _) -> standby.getNextSequence());
    replayCallEnd.complete(true);

    assertThat(nextSequenceAtFailure.join()).isEqualTo(2);
    assertThatThrownBy(catchUp::join).hasCauseInstanceOf(ClosedException.class);
    assertThat(takeover.handle((_, failure) -> failure != null).join()).isEqualTo(isClosed);
  }

  /** Returns a proxy of {@link #client} whose {@code openWriterAfter} returns {@code open}. */
  private PuffinClient stubOpenWriterAfter(CompletableFuture<LogWriter> open) {
    return (PuffinClient)
        Proxy.newProxyInstance(
            PuffinClient.class.getClassLoader(),
            new Class<?>[] {PuffinClient.class},
            (_, method, arguments) ->
                method.getName().equals("openWriterAfter")
                    ? open
                    : method.invoke(client, arguments));
  }

  @Test
  void fencesNobodyAfterACloseDuringTheRelease() {
    LogStandby standby = client.openStandby(LOG_NAME, 0, records::addAll);
    var release = new CompletableFuture<Boolean>();
    CompletableFuture<LogWriter> takeover = standby.takeOverLog(release);

    standby.close();
    release.complete(true);

    assertThatThrownBy(takeover::join).hasCauseInstanceOf(ClosedException.class);
    assertThat(owner.appendRecord(PAYLOAD).join()).isZero();
  }

  @Test
  void takesOverIfTheReleaseCallbackThrows() {
    LogStandby standby = client.openStandby(LOG_NAME, 0, records::addAll);

    var writers =
        client.handOverLogs(
            List.of(standby),
            _ -> {
              throw new IllegalStateException("The owner is unreachable.");
            });

    assertThat(writers.getFirst().join().getEpoch()).isGreaterThan(owner.getEpoch());
  }

  @Test
  void fencesNobodyAfterAHandlerFailureOrAClose() {
    owner.appendRecord(PAYLOAD).join();
    var handlerFailure = new IllegalStateException("The record is invalid.");
    LogStandby failed =
        client.openStandby(
            LOG_NAME,
            0,
            _ -> {
              throw handlerFailure;
            });
    LogStandby closed = client.openStandby(LOG_NAME, 0, records::addAll);
    closed.close();

    assertThatThrownBy(failed.waitForCatchUp()::join).hasCause(handlerFailure);
    assertThatThrownBy(failed.takeOverLog()::join).hasCause(handlerFailure);
    assertThatThrownBy(closed.takeOverLog()::join).hasCauseInstanceOf(ClosedException.class);
    assertThat(failed.getNextSequence()).isZero();
    assertThat(owner.appendRecord(PAYLOAD).join()).isEqualTo(1);
  }

  @Test
  void closesTheWriterOfAStandbyThatStartsBeyondTheEnd() {
    LogStandby standby = client.openStandby(LOG_NAME, 7, records::addAll);

    assertThatThrownBy(standby.takeOverLog()::join)
        .hasCauseInstanceOf(IllegalArgumentException.class);
    owner.close();
    while (client.getMetrics().activeWriterCount() > 0) {
      client.openReader(LOG_NAME).getRange().join();
    }
  }

  @Test
  void warmUpStartsNoTakeoverAfterItsDuration() {
    client.prepareTakeovers("scratch/", Duration.ZERO).join();

    assertThat(client.listLogs("scratch/").join()).isEmpty();
  }

  @Test
  @Tag("slow")
  void warmsUpTwiceAtOnceWithoutTouchingAnApplicationLog() {
    CompletableFuture.allOf(client.prepareTakeovers("ledger/"), client.prepareTakeovers("ledger/"))
        .join();

    assertThat(client.openReader(LOG_NAME).getRange().join())
        .isEqualTo(new LogRange(owner.getEpoch(), 0, 0));
    assertThat(client.listLogs("").join()).hasSize(129);
    assertThat(client.listLogs("ledger/puffin-warm-up-").join()).hasSize(128);
    assertThat(owner.appendRecord(PAYLOAD).join()).isZero();
  }
}
