package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.writer.WriterHandle;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R29: copies of a client with an open writer run after a memory snapshot. */
@SuppressWarnings("FutureReturnValueIgnored") // checkHistory checks every append's future.
@Tag("slow")
class RestoredWriterTest {
  private static final String LOG_NAME = "ledger";
  private static final int ORIGINAL = 0;
  private static final int RESTORED = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private record Append(int copyIndex, String payload, CompletableFuture<Long> outcome) {}

  private final List<Append> appends = new ArrayList<>();
  private ScriptedCluster cluster;
  private List<ClientCopy> copies;
  private List<LogWriter> writers;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recordOfTheOriginalAtAMinorityIsNeverServed(boolean areConnectionsReset) {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    cutLinks("copy0", "b0", "c0");
    Runnable reconnect = cutLinks("a0", "b0", "c0", "copy1");
    appendRecord(ORIGINAL, "original");
    cluster.runFor(Duration.ofMillis(20));
    copies.get(ORIGINAL).process.kill();

    copies.get(RESTORED).restoreSnapshot(2, areConnectionsReset);
    assertThat(waitForValue(appendRecord(RESTORED, "restored"))).isEqualTo(1);
    reconnect.run();

    assertThat(checkHistory()).containsExactly("shared", "restored");
  }

  /** The payloads of the first row are those of the batch, but they were appended alone. */
  @ParameterizedTest
  @CsvSource({
    "debit credit, false, false",
    "debit other, true, false",
    "debit, false, true",
    "debit credit fee, true, true"
  })
  void batchIsRejectedIfTheOriginalHasWrittenOnlyPartOfIt(
      String payloads, boolean isBatch, boolean hasSuccessor) {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    if (isBatch) {
      waitForValue(appendBatch(ORIGINAL, payloads.split(" ")));
    } else {
      List.of(payloads.split(" "))
          .forEach(payload -> waitForValue(appendRecord(ORIGINAL, payload)));
    }
    if (hasSuccessor) {
      waitForValue(startClient("successor", "a0").openWriter(LOG_NAME));
    }
    copies.get(RESTORED).restoreSnapshot(2, true);

    CompletableFuture<Long> outcome =
        writers
            .get(RESTORED)
            .appendBatch(List.of("debit".getBytes(UTF_8), "credit".getBytes(UTF_8)));

    assertThatThrownBy(() -> waitForValue(outcome))
        .hasCauseInstanceOf(AppendRejectedException.class);
    assertThat(String.join(" ", checkHistory())).isEqualTo("shared " + payloads);
  }

  @Test
  void truncatedRangeThatEndsInsideASentBatchDoesNotCommitIt() {
    openWriters(1);
    IntStream.range(0, copies.size())
        .mapToObj(index -> appendBatch(index, "first", "second"))
        .toList()
        .forEach(this::waitForValue);
    copies.get(ORIGINAL).takeSnapshot();
    Runnable reconnect = cutLinks("copy0", "a0", "b0", "c0");
    CompletableFuture<Long> outcome = appendBatch(ORIGINAL, "debit", "credit");
    cluster.runFor(Duration.ofMillis(20));
    copies.get(ORIGINAL).process.pause();
    copies.get(RESTORED).restoreSnapshot(2, true);
    waitForValue(appendRecord(RESTORED, "restored"));
    PuffinClient successor = startClient("successor", "a0");
    waitForValue(waitForValue(successor.openWriter(LOG_NAME)).truncateLog(4));
    // Otherwise the segment of the restored copy would reveal it.
    while (waitForValue(successor.describeLog(LOG_NAME)).segments().getFirst().epoch() == 1) {
      cluster.runFor(Duration.ofSeconds(25));
      assertThat(waitForValue(successor.openWriter(LOG_NAME)).getEpoch()).isLessThan(8);
    }

    reconnect.run();
    copies.get(ORIGINAL).process.resume();

    assertThatThrownBy(() -> waitForValue(outcome))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void batchInFlightAtTheSnapshotCommitsOnceForBothCopies() {
    openWriters(1);
    CompletableFuture<Long> originalOutcome = appendBatch(ORIGINAL, "debit", "credit");
    CompletableFuture<Long> restoredOutcome = appendBatch(RESTORED, "debit", "credit");
    copies.get(ORIGINAL).takeSnapshot();
    waitForValue(appendRecord(ORIGINAL, "original"));
    copies.get(RESTORED).restoreSnapshot(2, true);

    assertThat(waitForValue(restoredOutcome)).isEqualTo(waitForValue(originalOutcome));
    assertThat(checkHistory()).containsExactly("shared", "debit", "credit", "original");
  }

  /** The copy's old connections are silent, and it attempts to renew them. */
  @Test
  void renewalOfAConnectionDoesNotConfirmIt() {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    cutLinks("copy0", "b0", "c0");
    Runnable reconnect = cutLinks("a0", "b0", "c0", "copy1");
    appendRecord(ORIGINAL, "original");
    cluster.runFor(Duration.ofMillis(20));
    copies.get(ORIGINAL).process.kill();

    copies.get(RESTORED).expireCopiedConnections();
    copies.get(RESTORED).restoreSnapshot(2, false);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(waitForValue(appendRecord(RESTORED, "restored"))).isEqualTo(1);
    reconnect.run();

    assertThat(checkHistory()).containsExactly("shared", "restored");
  }

  @Test
  void onlyCopyContinuesInItsEpoch() {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    copies.get(ORIGINAL).process.kill();

    copies.get(RESTORED).restoreSnapshot(2, true);
    waitForValue(appendRecord(RESTORED, "restored"));

    assertThat(waitForValue(copies.get(RESTORED).client.resolveAppend(LOG_NAME, 1, 1)))
        .isEqualTo(AppendOutcome.COMMITTED);
    assertThat(checkHistory()).containsExactly("shared", "restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreAfterTheOriginalHasContinuedRejectsTheAppend(boolean hasSuccessor) {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    waitForValue(appendRecord(ORIGINAL, "original"));
    if (hasSuccessor) {
      waitForValue(startClient("successor", "a0").openWriter(LOG_NAME));
    }

    copies.get(RESTORED).restoreSnapshot(2, true);
    CompletableFuture<Long> outcome = appendRecord(RESTORED, "restored");

    assertThatThrownBy(() -> waitForValue(outcome))
        .hasCauseInstanceOf(AppendRejectedException.class);
    assertThat(waitForValue(writers.get(RESTORED).waitForTermination()))
        .isInstanceOf(FencedException.class);
    assertResolveIsRefused(RESTORED);
    assertThat(checkHistory()).containsExactly("shared", "original");
  }

  @Test
  void appendInFlightAtTheSnapshotCommitsOnceForBothCopies() {
    openWriters(1);
    CompletableFuture<Long> originalOutcome = appendRecord(ORIGINAL, "pending");
    CompletableFuture<Long> restoredOutcome = appendRecord(RESTORED, "pending");
    copies.get(ORIGINAL).takeSnapshot();
    waitForValue(appendRecord(ORIGINAL, "original"));

    copies.get(RESTORED).restoreSnapshot(2, true);

    assertThat(waitForValue(restoredOutcome)).isEqualTo(waitForValue(originalOutcome));
    assertThat(checkHistory()).containsExactly("shared", "pending", "original");
  }

  /** Neither copy has any sign of the other when it closes its writer. */
  @ParameterizedTest
  @ValueSource(ints = {ORIGINAL, RESTORED})
  void closeDoesNotRejectAnUnsentAppendThatTheOtherCopyCommits(int closedIndex) {
    openWriters(1);
    List<CompletableFuture<Long>> outcomes = acceptUnsentAppends();
    copies.get(ORIGINAL).takeSnapshot();

    writers.get(closedIndex).close();
    copies.get(ORIGINAL).process.resume();
    copies.get(RESTORED).restoreSnapshot(2, false);

    assertThat(waitForValue(outcomes.get(1 - closedIndex))).isEqualTo(1);
    assertThatThrownBy(() -> waitForValue(outcomes.get(closedIndex)))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThat(checkHistory()).containsExactly("shared", "pending");
  }

  /** The first unknown append is in the snapshot, so only the later ones reveal the clone. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4})
  void closedCopyDoesNotResolveALaterUnknownAppendAsAnotherRecord(long sequence) {
    openWriters(1);
    acceptUnsentAppends();
    copies.get(ORIGINAL).takeSnapshot();
    appendRecord(ORIGINAL, "original2");
    appendBatch(ORIGINAL, "original3", "original4");
    writers.get(ORIGINAL).close();
    copies.get(ORIGINAL).process.resume();
    copies.get(RESTORED).restoreSnapshot(2, true);
    waitForValue(appendBatch(RESTORED, "restored2", "restored3", "restored4"));
    assertThat(checkHistory()).hasSize(5).startsWith("shared", "pending", "restored2");
    PuffinClient client = copies.get(ORIGINAL).client;

    assertThat(waitForValue(client.resolveAppend(LOG_NAME, 1, 1)))
        .isEqualTo(AppendOutcome.COMMITTED);
    assertThatThrownBy(() -> waitForValue(client.resolveAppend(LOG_NAME, 1, sequence)))
        .hasCauseInstanceOf(RequestRefusedException.class);
  }

  @Test
  void unsentAppendOfAClosedWriterResolvesAsAbsentAfterTheNextOpen() {
    openWriters(1);
    acceptUnsentAppends();
    copies.get(ORIGINAL).takeSnapshot();
    writers.get(ORIGINAL).close();
    copies.get(ORIGINAL).process.resume();
    PuffinClient client = copies.get(ORIGINAL).client;
    assertThatThrownBy(() -> waitForValue(client.resolveAppend(LOG_NAME, 1, 1)))
        .hasCauseInstanceOf(OutcomeUnknownException.class);

    assertThat(checkHistory()).containsExactly("shared");

    assertThat(waitForValue(client.resolveAppend(LOG_NAME, 1, 1))).isEqualTo(AppendOutcome.ABSENT);
  }

  @Test
  void fencedOriginalDoesNotRejectAnUnsentAppendThatTheRestoredCopyCommits() {
    openWriters(1);
    Runnable reconnect = cutLinks("copy0", "a0", "b0", "c0");
    List<CompletableFuture<Long>> outcomes = acceptUnsentAppends();
    copies.get(ORIGINAL).takeSnapshot();
    copies.get(RESTORED).restoreSnapshot(2, true);
    waitForValue(outcomes.get(RESTORED));
    waitForValue(startClient("successor", "a0").openWriter(LOG_NAME));

    reconnect.run();
    copies.get(ORIGINAL).process.resume();

    assertThat(waitForValue(outcomes.get(ORIGINAL))).isEqualTo(1);
    assertThat(checkHistory()).containsExactly("shared", "pending");
  }

  @Test
  void appendWhoseTimestampAnotherCopyHasCorrectedIsNotRejected() {
    openWriters(1);
    // Both copies read the original's clocks, whose monotonic one stops for 3 s.
    copies.forEach(copy -> copy.process.pause());
    cluster.runFor(Duration.ofSeconds(3));
    copies.get(ORIGINAL).process.stepClock(Duration.ofSeconds(-3).toNanos());
    copies.get(ORIGINAL).process.shiftWallClock(Duration.ofSeconds(3));
    CompletableFuture<Long> originalOutcome = appendRecord(ORIGINAL, "pending");
    CompletableFuture<Long> restoredOutcome = appendRecord(RESTORED, "pending");
    copies.get(ORIGINAL).takeSnapshot();
    copies.get(ORIGINAL).process.resume();
    waitForValue(originalOutcome);
    // The snapshot's hold ends without a correction.
    Runnable reconnect =
        cluster.cutLinks((source, destination) -> destination.equals("copy" + RESTORED));
    copies.get(RESTORED).restoreSnapshot(2, true);
    cluster.runFor(Duration.ofSeconds(3));
    reconnect.run();

    assertThatThrownBy(() -> waitForValue(restoredOutcome))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertResolveIsRefused(RESTORED);
    assertThat(checkHistory()).containsExactly("shared", "pending");
  }

  @Test
  void displacedOriginalDoesNotAcknowledgeItsAppend() {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    Runnable reconnect = cutLinks("copy0", "a0", "b0", "c0");
    CompletableFuture<Long> outcome = appendRecord(ORIGINAL, "original");
    copies.get(RESTORED).restoreSnapshot(2, true);
    waitForValue(appendRecord(RESTORED, "restored"));
    waitForValue(startClient("successor", "a0").openWriter(LOG_NAME));

    reconnect.run();

    assertThatThrownBy(() -> waitForValue(outcome))
        .hasCauseInstanceOf(AppendRejectedException.class);
    assertResolveIsRefused(ORIGINAL);
    assertThat(checkHistory()).containsExactly("shared", "restored");
  }

  @Test
  void truncatedRecordsOfTheOriginalResolveNoAppendOfTheRestoredCopy() {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    waitForValue(appendRecord(ORIGINAL, "original"));
    waitForValue(writers.get(ORIGINAL).truncateLog(2));

    copies.get(RESTORED).restoreSnapshot(2, true);
    CompletableFuture<Long> outcome = appendRecord(RESTORED, "restored");

    assertThatThrownBy(() -> waitForValue(outcome))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertResolveIsRefused(RESTORED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyThatClosesBeforeItsRecoveryDoesNotResolveTheOriginalsRecord(boolean hasSuccessor) {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    waitForValue(appendRecord(ORIGINAL, "original"));
    if (hasSuccessor) {
      waitForValue(startClient("successor", "a0").openWriter(LOG_NAME));
    }
    copies.get(RESTORED).restoreSnapshot(2, false);

    closeWithUnknownAppend(RESTORED, "restored");
    // The client replaces its silent connections after 30 s.
    cluster.runFor(Duration.ofSeconds(40));

    assertResolveIsRefused(RESTORED);
    assertThat(waitForValue(copies.get(RESTORED).client.resolveAppend(LOG_NAME, 1, 0)))
        .isEqualTo(AppendOutcome.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closedWriterWithoutACloneResolvesItsAppend(boolean isTruncated) {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    closeWithUnknownAppend(ORIGINAL, "original");
    cluster.runFor(Duration.ofMillis(100));
    LogWriter successor = waitForValue(startClient("successor", "a0").openWriter(LOG_NAME));
    waitForValue(successor.truncateLog(isTruncated ? 2 : 0));

    assertThat(waitForValue(copies.get(ORIGINAL).client.resolveAppend(LOG_NAME, 1, 1)))
        .isEqualTo(AppendOutcome.COMMITTED);
  }

  /** A limit of the fault model: only a key in the record identifies the append of a dead copy. */
  @Test
  void sequenceOfALostCopysAppendResolvesAsTheOtherCopysRecord() {
    openWriters(1);
    copies.get(ORIGINAL).takeSnapshot();
    appendRecord(ORIGINAL, "original");
    copies.get(ORIGINAL).process.kill();
    copies.get(RESTORED).restoreSnapshot(2, true);
    waitForValue(appendRecord(RESTORED, "restored"));
    PuffinClient successor = startClient("successor", "a0");
    waitForValue(successor.openWriter(LOG_NAME));

    assertThat(waitForValue(successor.resolveAppend(LOG_NAME, 1, 1)))
        .isEqualTo(AppendOutcome.COMMITTED);
    assertThat(checkHistory()).containsExactly("shared", "restored");
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("restoredWriterSeedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void threeCopiesAtOnceWriteOneHistory(long seed) {
    openWriters(seed);

    runThreeCopies(seed, /* maxBatchSize= */ 1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void threeCopiesAtOnceSplitNoBatch(long seed) {
    openWriters(seed);

    runThreeCopies(seed, /* maxBatchSize= */ 3);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void threeCopiesWithForwardedCallsWriteOneHistory(long seed) {
    openForwardingWriters(seed);

    runThreeCopies(seed, /* maxBatchSize= */ 3);
  }

  /**
   * Both copies roll at the same index of the metadata log. Only zone a has the original's entry.
   * After a reset, the restored copy has new connections to its spares when its hedges are due.
   */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 1"})
  void restoredCopyForwardsNoConflictingEntry(boolean areSparesReset, int rollDelaySeconds) {
    int partition = openForwardingWriters(2);
    List<Delivery> originalRequests = recordWriteRequests(ORIGINAL);
    List<Delivery> restoredRequests = recordWriteRequests(RESTORED);
    IntStream.range(0, copies.size()).forEach(index -> rollSegment(index, partition));
    cluster.runFor(Duration.ofMillis(200));
    assertThat(originalRequests).hasSize(3).allMatch(delivery -> delivery.envelope() != null);
    List<String> forwarderAddresses =
        originalRequests.stream()
            .map(delivery -> delivery.connection().getPeerProcess().getHost().name())
            .map(nodeId -> cluster.getNode(nodeId).getAddress())
            .toList();
    copies.get(ORIGINAL).takeSnapshot();
    cluster.cutLinks(
        (source, destination) -> source.equals("copy0") && !destination.startsWith("a"));
    Runnable reconnect =
        cluster.cutLinks(
            (source, destination) ->
                !source.equals("copy0") && source.startsWith("a") != destination.startsWith("a"));
    rollSegment(ORIGINAL, partition);
    cluster.runFor(Duration.ofMillis(20));
    copies.get(ORIGINAL).process.kill();
    assertThat(originalRequests).hasSize(4);

    copies.get(RESTORED).restoreSnapshot(2, false);
    copies
        .get(RESTORED)
        .resetCopiedConnections(address -> areSparesReset && !forwarderAddresses.contains(address));
    cluster.runFor(Duration.ofSeconds(rollDelaySeconds));
    rollSegment(RESTORED, 1 - partition);
    assertThat(waitForValue(appendRecord(RESTORED, "restored"))).isEqualTo(1);
    reconnect.run();

    assertThat(checkHistory()).containsExactly("shared", "restored");
    assertThat(restoredRequests.getFirst().message().getType()).isEqualTo(MessageType.SEAL);
  }

  private void runThreeCopies(long seed, int maxBatchSize) {
    RandomSource random = new RandomSource(seed);
    if (random.nextBoolean()) {
      IntStream.range(0, copies.size()).forEach(index -> appendRecord(index, "pending"));
      cluster.runFor(Duration.ofNanos(random.drawNanos(0.01, 3)));
    }
    copies.get(ORIGINAL).takeSnapshot();
    List<Integer> runningIndexes = new ArrayList<>(List.of(ORIGINAL));
    List<Runnable> reconnects = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      int copyIndex = random.pickElement(runningIndexes);
      int action = random.nextInt(10);
      if (action < 2 && runningIndexes.size() < copies.size()) {
        copies.get(runningIndexes.size()).restoreSnapshot(random.nextLong(), random.nextBoolean());
        runningIndexes.add(runningIndexes.size());
      } else if (action < 4) {
        reconnects.add(
            cutLinks("copy" + copyIndex, random.pickElement(cluster.listNodes()).getId()));
      } else if (action < 6 && !reconnects.isEmpty()) {
        reconnects.remove(random.nextInt(reconnects.size())).run();
      } else if (action == 6) {
        rollSegment(copyIndex, random.nextInt(2));
      } else {
        String prefix = "copy" + copyIndex + " step" + step + " record";
        appendBatch(
            copyIndex,
            IntStream.rangeClosed(0, step % maxBatchSize)
                .mapToObj(index -> prefix + index)
                .toArray(String[]::new));
      }
      cluster.runFor(Duration.ofNanos(random.drawNanos(0.05, 500)));
    }
    reconnects.forEach(Runnable::run);
    appends.removeIf(append -> !runningIndexes.contains(append.copyIndex));
    cluster.waitUntil(() -> appends.stream().allMatch(append -> append.outcome.isDone()), TIMEOUT);

    checkHistory();
  }

  private void openWriters(long seed) {
    cluster = ScriptedCluster.startWithoutOracle(seed, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);
    startCopies(seed, PuffinClient.createBuilder(String.join(",", cluster.listEndpoints())));
  }

  /** Returns the segment's partition. The other one has the metadata log. */
  private int openForwardingWriters(long seed) {
    cluster =
        ScriptedCluster.startWithoutOracle(
            seed, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, /* nodesPerZone= */ 6);
    startCopies(
        seed,
        PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
            .setPlacementPolicy(PlacementPolicy.HASH)
            .setForwarding(1, 2, IDLE_TIMEOUT));
    int partition = 1 - cluster.getState().getMetadataLogId(LogName.of(LOG_NAME)).partition();
    IntStream.range(0, copies.size()).forEach(index -> rollSegment(index, partition));
    // The direct connections to the voters of the metadata log close.
    cluster.runFor(IDLE_TIMEOUT.multipliedBy(3));
    return partition;
  }

  /** Returns a list that receives each further SEAL and APPEND request of a copy. */
  private List<Delivery> recordWriteRequests(int copyIndex) {
    List<Delivery> deliveries = new ArrayList<>();
    cluster
        .machines
        .getNetwork()
        .addObserver(
            new SimulatedNetwork.Observer() {
              @Override
              public void observeDelivery(Delivery delivery) {
                MessageType type = delivery.message().getType();
                if (delivery.sender() == copies.get(copyIndex).process
                    && (type == MessageType.SEAL || type == MessageType.APPEND)) {
                  deliveries.add(delivery);
                }
              }
            });
    return deliveries;
  }

  private void rollSegment(int copyIndex, int partition) {
    ((WriterHandle) writers.get(copyIndex)).rollSegment(partition);
  }

  private void startCopies(long seed, PuffinClientBuilder builder) {
    copies = ClientCopy.startCopies(cluster, seed, 2, builder);
    List<CompletableFuture<LogWriter>> opens =
        copies.stream().map(copy -> copy.client.openWriter(LOG_NAME)).toList();
    writers = opens.stream().map(this::waitForValue).toList();
    IntStream.range(0, copies.size())
        .mapToObj(index -> appendRecord(index, "shared"))
        .toList()
        .forEach(this::waitForValue);
    cluster.runFor(Duration.ofMillis(200));
  }

  private CompletableFuture<Long> appendRecord(int copyIndex, String payload) {
    CompletableFuture<Long> outcome;
    try {
      outcome = writers.get(copyIndex).appendRecord(payload.getBytes(UTF_8));
    } catch (AppendRejectedException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    appends.add(new Append(copyIndex, payload, outcome));
    return outcome;
  }

  private CompletableFuture<Long> appendBatch(int copyIndex, String... payloads) {
    if (payloads.length == 1) {
      return appendRecord(copyIndex, payloads[0]);
    }
    CompletableFuture<Long> outcome =
        writers
            .get(copyIndex)
            .appendBatch(Stream.of(payloads).map(payload -> payload.getBytes(UTF_8)).toList());
    for (int index = 0; index < payloads.length; index++) {
      int batchIndex = index;
      CompletableFuture<Long> recordOutcome = outcome.thenApply(sequence -> sequence + batchIndex);
      appends.add(new Append(copyIndex, payloads[index], recordOutcome));
    }
    return outcome;
  }

  /** Pauses all copies during a roll, whose appends wait for the next segment. */
  private List<CompletableFuture<Long>> acceptUnsentAppends() {
    writers.forEach(writer -> ((WriterHandle) writer).rollSegment(1));
    cluster.runFor(Duration.ofNanos(1000));
    copies.forEach(copy -> copy.process.pause());
    return List.of(appendRecord(ORIGINAL, "pending"), appendRecord(RESTORED, "pending"));
  }

  private void closeWithUnknownAppend(int copyIndex, String payload) {
    Runnable reconnect =
        cluster.cutLinks((source, destination) -> destination.equals("copy" + copyIndex));
    CompletableFuture<Long> outcome = appendRecord(copyIndex, payload);
    cluster.runFor(Duration.ofMillis(20));
    writers.get(copyIndex).close();
    assertThatThrownBy(() -> waitForValue(outcome))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    reconnect.run();
  }

  /** Checks every reported outcome against the records that each zone serves, and returns them. */
  private List<String> checkHistory() {
    cluster.runFor(Duration.ofSeconds(5));
    long endSequence =
        waitForValue(startClient("owner", "a0").openWriter(LOG_NAME)).getSettledEndSequence();
    List<String> payloads = readPayloads("a0", endSequence);
    assertThat(readPayloads("b0", endSequence)).isEqualTo(payloads);
    assertThat(readPayloads("c0", endSequence)).isEqualTo(payloads);
    assertThat(payloads).doesNotHaveDuplicates();
    for (Append append : appends) {
      if (append.outcome.state() == CompletableFuture.State.SUCCESS) {
        assertThat(payloads.indexOf(append.payload))
            .as("%s", append)
            .isEqualTo(Math.toIntExact(append.outcome.resultNow()));
      } else if (append.outcome.isDone()
          && append.outcome.exceptionNow() instanceof AppendRejectedException) {
        assertThat(payloads).doesNotContain(append.payload);
      }
    }
    assertThat(cluster.getState().partitions()).noneMatch(Membership::hasConflict);
    return payloads;
  }

  private List<String> readPayloads(String nodeId, long endSequence) {
    PuffinClient client = startClient("reader-" + nodeId, nodeId);
    List<String> payloads = new ArrayList<>();
    int nextBatchIndex = 0;
    while (payloads.size() < endSequence) {
      for (LogRecord record :
          waitForValue(
              client.openReader(LOG_NAME).readRecords(payloads.size(), endSequence, 1 << 20))) {
        assertThat(record.batchIndex()).as("%s", record).isEqualTo(nextBatchIndex);
        nextBatchIndex = record.endsBatch() ? 0 : nextBatchIndex + 1;
        payloads.add(new String(record.payload(), UTF_8));
      }
    }
    return payloads;
  }

  private void assertResolveIsRefused(int copyIndex) {
    assertThatThrownBy(
            () -> waitForValue(copies.get(copyIndex).client.resolveAppend(LOG_NAME, 1, 1)))
        .hasCauseInstanceOf(RequestRefusedException.class);
  }

  /** Starts a client that prefers to read from {@code nodeId}. */
  private PuffinClient startClient(String hostName, String nodeId) {
    SimulatedProcess process = cluster.createProcess(hostName);
    return PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
        .setZone(cluster.getState().zones().get(ScriptedCluster.NODE_IDS.indexOf(nodeId)))
        .build(process, cluster.createNetwork(process));
  }

  private Runnable cutLinks(String hostName, String... peerNames) {
    List<String> peers = List.of(peerNames);
    return cluster.cutLinks(
        (source, destination) ->
            (source.equals(hostName) && peers.contains(destination))
                || (destination.equals(hostName) && peers.contains(source)));
  }

  private <T> T waitForValue(CompletableFuture<T> future) {
    cluster.waitUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}
