package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.CompleteTail;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeReport;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.ListMetadataLogs;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.access.RuleAccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Well-formed requests that no correct client sends must neither stop nor stall a node. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class FaultyClientTest {
  /** What the random requests append to metadata logs. */
  private enum EntryKind {
    INVALID,
    ONE_HISTORY,
    CONTRADICTING
  }

  private static final long ANY_TOMBSTONE_GENERATION = Long.MAX_VALUE;

  /** Random segments contradict each other, so an entry of one history lists a later ordinal. */
  private static final int ORDINAL_COUNT = 4;

  private static final LogName NAME = LogName.of("ledger/1");
  private static final QuorumLogId SEGMENT_ID = new QuorumLogId(NAME, 0, 1, 0);
  private static final QuorumLogId METADATA_LOG_ID =
      QuorumLogId.ofMetadataLog(NAME, ScriptedCluster.PARTITION_COUNT);
  private static final long[] LARGE_VALUES = {
    1L << 32, (1L << 60) - 1, 1L << 60, Long.MAX_VALUE / 2, Long.MAX_VALUE
  };
  private static final AccessPolicy CLIENT_POLICY =
      new RuleAccessPolicy(
          new TlsSettings(Path.of("unused"), Path.of("unused"), Path.of("unused")),
          List.of(
              new AccessRule("writer", AccessRule.Level.WRITE, "ledger/"),
              new AccessRule("reader", AccessRule.Level.READ, "ledger/")));

  @Test
  void reportsAfterCommitsOfHugeSegments() {
    ScriptedCluster cluster = startCluster(1);
    RawClient writer = new RawClient(cluster.getNode("a0"), "writer");
    for (int ordinal = 0; ordinal < 100; ordinal++) {
      for (long end : LARGE_VALUES) {
        QuorumLogId id = new QuorumLogId(NAME, 0, 1, ordinal);
        writer.sendRequest(2, new Trim(id, new Position(1, end, 1)));
        writer.sendRequest(0, new Commit(id, new Position(1, end)));
        writer.sendRequest(4, new GetNodeReport());
        assertThat(((NodeReport) writer.getLastResponse()).missingRecordCount()).isPositive();
      }
    }
  }

  @Test
  void refusesIndexesThatPeersCannotDecode() {
    RawClient writer = new RawClient(startCluster(1).getNode("a0"), "writer");

    writer.sendRequest(2, new Trim(SEGMENT_ID, new Position(1, Long.MAX_VALUE, Long.MAX_VALUE)));

    assertFailure(writer, Failure.Code.INVALID_REQUEST);
  }

  @Test
  void refusesASecondMetadataLogOfOneName() {
    RawClient writer = new RawClient(startCluster(1).getNode("a0"), "writer");

    writer.sendRequest(
        2,
        new Seal(
            new QuorumLogId(NAME, METADATA_LOG_ID.partition(), 0, 1),
            1,
            1,
            ANY_TOMBSTONE_GENERATION));

    assertFailure(writer, Failure.Code.INVALID_REQUEST);
  }

  @Test
  void acceptsPlacementAdviceOnlyFromWriters() {
    SimulatedNode node = startCluster(1).getNode("a0");
    RawClient reader = new RawClient(node, "reader");
    reader.sendRequest(2, new DeclareLoad(1000, 0));
    assertFailure(reader, Failure.Code.PERMISSION_DENIED);

    RawClient writer = new RawClient(node, "writer");
    writer.sendRequest(2, new DeclareLoad(1, 0));
    assertThat(writer.getLastResponse())
        .isEqualTo(new NodeLoad(0, 0, false, NodeLoad.NO_LIMIT, 0, 0));
  }

  @Test
  void boundsTheResponsesToOneSocketRead() {
    ScriptedCluster cluster = startCluster(1);
    MetadataEntry largeEntry = MetadataEntry.NONE.startEpoch(1, 1, 0, 0);
    largeEntry =
        largeEntry.withSegments(
            IntStream.rangeClosed(0, 66_000)
                .mapToObj(ordinal -> new Segment(1, ordinal, 1, 0, 0, 0, ordinal == 66_000 ? 0 : 1))
                .toList());
    byte[] payload = MetadataEntryCodec.encode(largeEntry);
    assertThat(payload.length).isBetween(1_000_000, 1_100_000);
    RecordBatch entry = RecordBatch.create(METADATA_LOG_ID, 0, List.of(payload));
    new RawClient(cluster.getNode("a0"), "writer")
        .sendRequest(
            2, new Append(METADATA_LOG_ID, 1, Position.ZERO, ANY_TOMBSTONE_GENERATION, entry));
    cluster.runFor(Duration.ofMillis(100));
    RawClient reader = new RawClient(cluster.getNode("a0"), "reader");

    for (int count = 0; count < 200; count++) {
      reader.sendRequest(2, new GetStatus(METADATA_LOG_ID, ANY_TOMBSTONE_GENERATION));
      assertThat(reader.getQueuedBytes()).isLessThan(70 << 20);
    }

    assertFailure(reader, Failure.Code.UNAVAILABLE);
  }

  /** With a cost per subscription that grows with their number, this exceeds the timeout. */
  @Test
  void servesManySubscriptionsToOneSegment() {
    ScriptedCluster cluster = startCluster(1);
    RawClient reader = new RawClient(cluster.getNode("a0"), "reader");
    for (long requestId = 1; requestId <= 400_000; requestId++) {
      reader.sendRequest(requestId, new Subscribe(SEGMENT_ID, 0, ANY_TOMBSTONE_GENERATION, 1));
    }
    reader.close();

    RawClient writer = new RawClient(cluster.getNode("a0"), "writer");
    writer.sendRequest(2, createFirstAppend());
    cluster.runFor(Duration.ofMillis(100));
    assertThat(((AppendResponse) writer.getLastResponse()).hasSubscribers()).isFalse();
  }

  @Test
  void cancelsTheReadsOfReplacedSubscriptions() {
    List<Integer> readSizes = new ArrayList<>();
    ScriptedCluster cluster =
        startCluster(
            1,
            new NodeMetrics() {
              @Override
              public void recordRead(int sizeBytes) {
                readSizes.add(sizeBytes);
              }
            });
    SimulatedNode node = cluster.getNode("a0");
    new RawClient(node, "writer").sendRequest(2, createFirstAppend());
    RawClient reader = new RawClient(node, "reader");

    for (int count = 0; count <= 1 << 20; count++) {
      reader.sendRequest(1, new Subscribe(SEGMENT_ID, 0, ANY_TOMBSTONE_GENERATION, 1));
    }
    cluster.runFor(Duration.ofMillis(1));

    assertThat(readSizes).hasSize(1);
    assertThat(((Records) reader.getLastResponse()).result()).isEqualTo(Result.OK);
  }

  @Test
  void countsRefusedHandshakesAndReads() {
    List<Enum<?>> refusals = new ArrayList<>();
    ScriptedCluster cluster =
        startCluster(
            1,
            new NodeMetrics() {
              @Override
              public void recordResult(Result result) {
                refusals.add(result);
              }

              @Override
              public void recordFailure(Failure.Code code) {
                refusals.add(code);
              }
            });
    // A node refuses its peers until it serves.
    assertThat(refusals).allMatch(Failure.Code.UNAVAILABLE::equals);
    refusals.clear();

    new RawClient(cluster.getNode("a0"), "unknown").close();
    new RawClient(cluster.getNode("a0"), "reader").sendRequest(2, new Read(SEGMENT_ID, 0, 1, 1));
    cluster.runFor(Duration.ofMillis(10));

    assertThat(refusals).containsExactly(Failure.Code.PERMISSION_DENIED, Result.NOT_STORED);
  }

  @Test
  void joinsAndCopiesTailAboveSizeLimit() {
    ScriptedCluster cluster = startCluster(1);
    RawClient writer = new RawClient(cluster.getNode("a0"), "writer");
    int recordCount = 9;
    for (int index = 0; index < recordCount; index++) {
      RecordBatch records = RecordBatch.create(SEGMENT_ID, index, List.of(new byte[1 << 20]));
      writer.sendRequest(
          2, new Append(SEGMENT_ID, 1, Position.ZERO, ANY_TOMBSTONE_GENERATION, records));
      cluster.runFor(Duration.ofMillis(100));
    }

    cluster.restartNode("b0");
    cluster.restartNode("c0");
    cluster.restartNode("a0");
    cluster.runFor(Duration.ofSeconds(10));

    for (String nodeId : List.of("b0", "c0")) {
      RawClient reader = new RawClient(cluster.getNode(nodeId), "reader");
      reader.sendRequest(2, new GetStatus(SEGMENT_ID, ANY_TOMBSTONE_GENERATION));
      cluster.runFor(Duration.ofMillis(100));
      assertThat(((StatusResponse) reader.getLastResponse()).state().position().end())
          .isEqualTo(recordCount);
      assertThat(cluster.getNode(nodeId).getGauges().repair().missingRecordCount()).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void restartsAfterRandomRequests(long seed) {
    assertRestartsAfterRandomRequests(seed, EntryKind.INVALID);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void restartsAfterRandomRequestsWithValidEntries(long seed) {
    assertRestartsAfterRandomRequests(seed, EntryKind.ONE_HISTORY);
  }

  /** R22. A writer that violates the protocol is outside the fault model. */
  @Test
  void contradictingEntriesStopOnlyThePartitionsThatReportAConflict() {
    List<Membership> partitions =
        generateSeeds()
            .limit(20)
            .mapToObj(FaultyClientTest::restartAfterContradictingEntries)
            .flatMap(List::stream)
            .toList();

    assertThat(partitions)
        .anyMatch(Membership::hasConflict)
        .allMatch(membership -> membership.hasConflict() || membership.countVoters() == 3);
  }

  private static List<Membership> restartAfterContradictingEntries(long seed) {
    ScriptedCluster cluster = startCluster(seed);
    RandomGenerator random = new SplittableRandom(seed);
    for (String restartedNodeId : ScriptedCluster.NODE_IDS) {
      sendRandomRequests(cluster, random, EntryKind.CONTRADICTING);
      cluster.startNode(restartedNodeId);
      cluster.runFor(Duration.ofSeconds(10));
    }
    return cluster.getState().partitions();
  }

  private static void sendRandomRequests(
      ScriptedCluster cluster, RandomGenerator random, EntryKind entryKind) {
    for (int count = 0; count < 600; count++) {
      SimulatedNode node = cluster.getNode(ScriptedCluster.NODE_IDS.get(random.nextInt(3)));
      new RawClient(node, "writer").sendRequest(1, generateRequest(random, entryKind));
      cluster.runFor(Duration.ofMillis(random.nextInt(100) == 0 ? 2000 : random.nextInt(3)));
    }
  }

  private static void assertRestartsAfterRandomRequests(long seed, EntryKind entryKind) {
    ScriptedCluster cluster = startCluster(seed);
    RandomGenerator random = new SplittableRandom(seed);
    for (String restartedNodeId : ScriptedCluster.NODE_IDS) {
      sendRandomRequests(cluster, random, entryKind);
      cluster.restartNode(restartedNodeId);
    }

    for (String nodeId : ScriptedCluster.NODE_IDS) {
      assertThat(cluster.getNode(nodeId).getGauges().repair().voterCount())
          .isEqualTo(ScriptedCluster.PARTITION_COUNT);
    }
    if (entryKind != EntryKind.INVALID) {
      assertThat(IntStream.range(0, 3)).anyMatch(index -> hasEntry(cluster, "ledger/" + index));
    }
  }

  private static boolean hasEntry(ScriptedCluster cluster, String logName) {
    QuorumLogId id = cluster.getState().getMetadataLogId(LogName.of(logName));
    RawClient reader = new RawClient(cluster.getNode("a0"), "reader");
    reader.sendRequest(2, new GetStatus(id, ANY_TOMBSTONE_GENERATION));
    cluster.runFor(Duration.ofMillis(100));
    return ((StatusResponse) reader.getLastResponse()).state().entry().length > 0;
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("server.seedCount", 70));
  }

  private static Message generateRequest(RandomGenerator random, EntryKind entryKind) {
    boolean hasOneMetadataHistory = entryKind == EntryKind.ONE_HISTORY;
    QuorumLogId id =
        random.nextInt(5) == 0
            ? QuorumLogId.ofMetadataLog(
                LogName.of("ledger/" + random.nextInt(3)), ScriptedCluster.PARTITION_COUNT)
            : new QuorumLogId(
                NAME, random.nextInt(3), random.nextInt(3), random.nextInt(ORDINAL_COUNT));
    Supplier<Position> positionGenerator =
        id.isMetadataLog() && hasOneMetadataHistory
            ? () -> generateHistoryPosition(random)
            : () -> new Position(generateValue(random), generateValue(random));
    Position commit = random.nextInt(3) == 0 ? Position.ZERO : positionGenerator.get();
    return switch (random.nextInt(20)) {
      case 0 -> new Seal(id, generateValue(random), random.nextInt(3), ANY_TOMBSTONE_GENERATION);
      case 1, 2 -> new Commit(id, commit);
      case 3, 4 -> new Trim(id, commit.truncateBelow(generateValue(random)));
      case 5 ->
          random.nextInt(10) == 0 ? new Delete(id) : new GetStatus(id, ANY_TOMBSTONE_GENERATION);
      case 6 -> new CompleteTail(id);
      case 7 -> new Read(id, generateValue(random), generateValue(random), random.nextInt(100));
      case 8 ->
          new Subscribe(id, generateValue(random), ANY_TOMBSTONE_GENERATION, random.nextInt(100));
      case 9 ->
          new ListMetadataLogs(id.partition(), "", random.nextBoolean() ? "" : "ledger/1", false);
      case 10 ->
          random.nextBoolean()
              ? new GetNodeReport()
              : new DeclareLoad(Integer.MAX_VALUE, Integer.MAX_VALUE);
      default -> {
        if (id.isMetadataLog() && entryKind != EntryKind.INVALID && random.nextInt(4) > 0) {
          yield createEntryAppend(
              id, positionGenerator.get(), commit, hasOneMetadataHistory ? ORDINAL_COUNT : 0);
        }
        List<byte[]> payloads =
            Collections.nCopies(random.nextInt(4), new byte[random.nextInt(20)]);
        long firstIndex = random.nextBoolean() ? commit.end() : generateValue(random);
        yield new Append(
            id,
            random.nextBoolean() ? id.epoch() : generateValue(random),
            commit,
            ANY_TOMBSTONE_GENERATION,
            RecordBatch.create(id, Math.min(firstIndex, Long.MAX_VALUE / 2), payloads));
      }
    };
  }

  /** The ends ascend with the epochs, so no position omits another one that is committed. */
  private static Position generateHistoryPosition(RandomGenerator random) {
    long epoch = generateValue(random);
    long rank = epoch < 6 ? epoch : 6 + Arrays.binarySearch(LARGE_VALUES, epoch);
    return new Position(epoch, 6 * rank + 1 + random.nextInt(6));
  }

  /** The entry is valid, and depends only on the epoch of {@code position} and {@code ordinal}. */
  private static Append createEntryAppend(
      QuorumLogId id, Position position, Position commit, int ordinal) {
    long epoch = Math.max(1, position.epoch());
    MetadataEntry entry =
        MetadataEntry.NONE
            .startEpoch(epoch, 1, 0, 0)
            .withSegments(List.of(new Segment(epoch, ordinal, 1, 0, 0, 0, 0)));
    long index = Math.clamp(position.end() - 1, 0, Long.MAX_VALUE / 2);
    return new Append(
        id,
        position.epoch(),
        commit,
        ANY_TOMBSTONE_GENERATION,
        RecordBatch.create(id, index, List.of(MetadataEntryCodec.encode(entry))));
  }

  private static long generateValue(RandomGenerator random) {
    return random.nextInt(30) == 0
        ? LARGE_VALUES[random.nextInt(LARGE_VALUES.length)]
        : random.nextInt(6);
  }

  private static Append createFirstAppend() {
    return new Append(
        SEGMENT_ID,
        1,
        new Position(1, 1),
        ANY_TOMBSTONE_GENERATION,
        RecordBatch.create(SEGMENT_ID, 0, List.of(new byte[1])));
  }

  private static ScriptedCluster startCluster(long seed) {
    return startCluster(seed, NodeMetrics.NONE);
  }

  private static ScriptedCluster startCluster(long seed, NodeMetrics metrics) {
    return ScriptedCluster.startWithoutOracle(
        seed,
        principal ->
            (principal == null ? AccessPolicy.ALLOW_ALL : CLIENT_POLICY).getRights(principal),
        metrics);
  }

  private static void assertFailure(RawClient client, Failure.Code expectedCode) {
    assertThat(client.getLastResponse())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
