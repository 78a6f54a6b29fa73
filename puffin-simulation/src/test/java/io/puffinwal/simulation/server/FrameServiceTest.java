package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecordTrailer;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameServiceTest {
  private static final long ANY_TOMBSTONE_GENERATION = Long.MAX_VALUE;
  private static final long STREAM_ID = 101;
  private static final QuorumLogId FIRST_ID = new QuorumLogId(LogName.of("first"), 0, 1, 0);
  private static final QuorumLogId SECOND_ID = new QuorumLogId(LogName.of("second"), 0, 1, 0);
  private static final List<QuorumLogId> ID_BY_SLOT = List.of(FIRST_ID, SECOND_ID);

  /** Has every right, except to the log of {@link #FIRST_ID}. */
  private static final String RESTRICTED_PRINCIPAL = "restricted";

  private static final AccessPolicy ACCESS_POLICY =
      principal ->
          (right, name) ->
              !(RESTRICTED_PRINCIPAL.equals(principal) && FIRST_ID.name().equals(name));

  private record Entry(int slot, long commitEnd, RecordBatch records) {}

  private ScriptedCluster cluster;
  private RawClient writer;

  /** Leaves both segments with one record, which frame 0 carried. */
  @BeforeEach
  void startStream() {
    cluster = ScriptedCluster.startWithoutOracle(1, ACCESS_POLICY, NodeMetrics.NONE);
    writer = connectClient();
    bindSlots(writer);
    sendFrame(writer, 0, createEntry(0, 0), createEntry(1, 0));
    assertAck(writer, 0, 1);
  }

  @Test
  void acknowledgesFramesCumulativelyOnceDurable() {
    writer.drainResponses();
    sendFrame(writer, 1, createEntry(0, 1), createEntry(1, 1), createEntry(0, 2));
    sendFrame(writer, 2, createEntry(1, 2));
    assertThat(writer.drainResponses()).isZero();

    FrameAck ack = assertAck(writer, 0, 3);

    assertThat(writer.drainResponses())
        .isEqualTo(Wire.encode(out -> Frames.writeFrame(out, 0, ack)).length);
    assertThat(getState(FIRST_ID).position()).isEqualTo(new Position(1, 3));
    assertThat(getState(SECOND_ID).position()).isEqualTo(new Position(1, 3));
  }

  @Test
  void reportsNoAppendedPositionBeforeItIsDurable() {
    RawClient reader = connectClient();
    reader.drainResponses();
    sendFrame(writer, 1, createEntry(0, 1));

    reader.sendRequest(2, new GetStatus(FIRST_ID, ANY_TOMBSTONE_GENERATION));

    assertThat(reader.drainResponses()).isZero();
  }

  @Test
  void restartsRangeAfterMissingFrame() {
    sendFrame(writer, 2, createEntry(1, 1));
    assertAck(writer, 2, 3);

    sendFrame(writer, 1, createEntry(0, 1));
    assertAck(writer, 1, 2);
  }

  @Test
  void neverCoversRefusedEntryByLaterOrRepeatedAck() {
    connectClient().sendRequest(2, new Seal(FIRST_ID, 2, 7, ANY_TOMBSTONE_GENERATION));
    for (int attempt = 0; attempt < 2; attempt++) {
      sendFrame(writer, 1, createEntry(1, 1), createEntry(0, 1), createEntry(1, 2));
      FrameAck.Refusal refusal = assertAck(writer, attempt, 2, Result.FENCED).refusals().getFirst();
      assertThat(refusal.entryIndex()).isEqualTo(1);
      assertThat(refusal.response().promisedEpoch()).isEqualTo(2);
    }

    sendFrame(writer, 2, createEntry(1, 3));

    assertAck(writer, 2, 3);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(1);
    assertThat(getState(SECOND_ID).position().end()).isEqualTo(4);
  }

  @Test
  void refusesAnEntryThatEndsInsideABatch() {
    QuorumLogId id =
        new QuorumLogId(LogName.of("batches"), 0, 1, QuorumLogId.FIRST_TIMESTAMPED_ORDINAL);
    writer.sendRequest(
        0,
        new BindSlots(
            STREAM_ID, 0, List.of(new BindSlots.Binding(2, id, ANY_TOMBSTONE_GENERATION))));
    sendFrame(writer, 1, new Entry(2, 0, createBatchOfTwo(id, 0, 2)));
    assertAck(writer, 0, 2);

    sendFrame(writer, 2, new Entry(2, 0, createBatchOfTwo(id, 2, 1)), createEntry(1, 1));

    assertAck(writer, 0, 3, Result.GAP);
    assertThat(getState(id).position().end()).isEqualTo(2);
    assertThat(getState(SECOND_ID).position().end()).isEqualTo(2);
    writer.sendRequest(
        2, new Append(id, 1, Position.ZERO, ANY_TOMBSTONE_GENERATION, createBatchOfTwo(id, 2, 1)));
    assertThat(((Failure) writer.getLastResponse()).description())
        .contains("does not end its batch");
  }

  @Test
  void acceptsAPayloadThatResemblesATrailerInASegmentWithoutTimestamps() {
    sendFrame(writer, 1, new Entry(0, 0, createBatchOfTwo(FIRST_ID, 1, 1)));

    assertAck(writer, 0, 2);
  }

  @Test
  void countsMissingRecordsOfRepeatedSkips() {
    sendFrame(
        writer,
        1,
        new Entry(0, 3, createRecord(FIRST_ID, 3)),
        new Entry(0, 7, createRecord(FIRST_ID, 7)),
        new Entry(0, 9, createRecord(FIRST_ID, 12)),
        createEntry(1, 1));
    assertAck(writer, 0, 2, Result.GAP);

    writer.sendRequest(2, new GetStatus(FIRST_ID, ANY_TOMBSTONE_GENERATION));

    assertThat(((StatusResponse) writer.getLastResponse()).missingRecordCount()).isEqualTo(6);
    assertThat(getState(SECOND_ID).position().end()).isEqualTo(2);
  }

  @Test
  void restartsRangeAtNewGeneration() {
    long generation = ((FrameAck) writer.getLastResponse()).generation();
    cluster.pauseNode("b0");
    removeVoter(1, "b0");

    sendFrame(writer, 1, createEntry(0, 1));

    assertThat(assertAck(writer, 1, 2).generation()).isGreaterThan(generation);
  }

  @Test
  void acknowledgesDuplicateOnlyOnceDurable() {
    sendFrame(writer, 1, createEntry(0, 1));
    RawClient secondConnection = connectClient();
    secondConnection.drainResponses();
    bindSlots(secondConnection);
    sendFrame(secondConnection, 1, createEntry(0, 1));

    assertThat(secondConnection.drainResponses()).isZero();
    assertAck(secondConnection, 1, 2);
    assertAck(writer, 0, 2);
  }

  @Test
  void storesRecordOfCloneThatRepeatsStreamIdSlotAndSequence() {
    QuorumLogId id = new QuorumLogId(LogName.of("clone"), 0, 1, 0);
    RawClient clone = connectClient();
    var binding = new BindSlots.Binding(0, id, ANY_TOMBSTONE_GENERATION);
    clone.sendRequest(0, new BindSlots(STREAM_ID, 0, List.of(binding)));
    sendFrame(clone, 0, new Entry(0, 0, createRecord(id, 0)));

    assertAck(clone, 0, 1);
    assertThat(getState(id).position()).isEqualTo(new Position(1, 1));
  }

  @Test
  void watermarkOfCloneCommitsNoFrameOfAnotherConnection() {
    sendFrame(
        connectClient(), new AppendFrame.Header(0, STREAM_ID, 1, 0, 1, ANY_TOMBSTONE_GENERATION));

    assertThat(getState(FIRST_ID).commit()).isEqualTo(Position.ZERO);
  }

  /** The large records are read on another thread, which must delay the later frame's range. */
  @ParameterizedTest
  @ValueSource(ints = {3, 100_000})
  void refusesDuplicateWithOtherContent(int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    sendFrame(writer, 1, new Entry(0, 0, RecordBatch.create(FIRST_ID, 1, List.of(payload))));
    payload[0] = 1;
    RawClient clone = connectClient();
    bindSlots(clone);
    sendFrame(clone, 1, new Entry(0, 0, RecordBatch.create(FIRST_ID, 1, List.of(payload))));
    assertAck(clone, 1, 2, Result.CONFLICT);

    sendFrame(clone, 2, new Entry(0, 0, RecordBatch.create(FIRST_ID, 1, List.of(payload))));
    sendFrame(clone, 3, createEntry(1, 1));
    assertAck(clone, 3, 4);
  }

  @Test
  void refusesDuplicateOfCommittedRecordThatIsNotStored() {
    sendFrame(writer, 1, new Entry(0, 5, createRecord(FIRST_ID, 5)));
    sendFrame(writer, 2, createEntry(0, 3));

    assertAck(writer, 0, 3, Result.GAP);
  }

  @Test
  void forgetsStreamWithItsConnection() {
    sendFrame(writer, 1, createEntry(0, 1), createEntry(0, 2));
    writer.close();

    writer = connectClient();
    sendFrame(writer, 3, createEntry(0, 3));
    assertAck(writer, 3, 4, Result.GAP);
    bindSlots(writer);
    sendFrame(writer, 3, createEntry(0, 3));
    assertAck(writer, 3, 4);
  }

  @Test
  void commitsOnlyTheFramesWithinTheWatermark() {
    sendFrame(writer, 1, createEntry(0, 1));
    sendFrame(writer, 2, createEntry(0, 2), createEntry(1, 1));

    sendFrame(writer, new AppendFrame.Header(0, STREAM_ID, 0, 1, 2, ANY_TOMBSTONE_GENERATION));

    assertThat(getState(FIRST_ID).commit()).isEqualTo(new Position(1, 2));
    assertThat(getState(SECOND_ID).commit()).isEqualTo(Position.ZERO);
  }

  @Test
  void appliesCommitPositionsOfEntries() {
    sendFrame(writer, 1, new Entry(1, 1, createRecord(SECOND_ID, 1)));

    assertAck(writer, 0, 2);
    assertThat(getState(SECOND_ID).commit()).isEqualTo(new Position(1, 1));
  }

  @Test
  void storesTruncationsAndCommitsThemWithTheWatermark() {
    sendFrame(writer, 1, createTruncation(0, 1), createTruncation(1, -7), createEntry(1, 1));

    assertAck(writer, 0, 2);
    assertThat(getState(FIRST_ID).position()).isEqualTo(new Position(1, 1, 1));
    assertThat(getState(FIRST_ID).commit()).isEqualTo(new Position(1, 1));
    assertThat(getState(SECOND_ID).position()).isEqualTo(new Position(1, 2, -7));

    sendFrame(
        writer,
        new AppendFrame.Header(0, STREAM_ID, 2, 0, 2, ANY_TOMBSTONE_GENERATION),
        createEntry(0, 1));

    assertAck(writer, 0, 3);
    assertThat(getState(FIRST_ID).commit()).isEqualTo(new Position(1, 1, 1));
    assertThat(getState(SECOND_ID).commit()).isEqualTo(new Position(1, 2, -7));
  }

  @Test
  void refusesTruncationOfUnboundSlot() {
    sendFrame(writer, 1, createTruncation(9, 0));

    assertAck(writer, 0, 2, Result.GAP);
  }

  @Test
  void skipsToCommitPositionButRefusesGap() {
    sendFrame(writer, 1, new Entry(0, 5, createRecord(FIRST_ID, 5)), createEntry(1, 5));

    assertThat(assertAck(writer, 0, 2, Result.GAP).refusals().getFirst().slot()).isEqualTo(1);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(6);
    assertThat(getState(SECOND_ID).position().end()).isEqualTo(1);
  }

  @Test
  void refusesOnlyTheCorruptAndUnboundEntries() {
    sendFrame(
        writer,
        1,
        new Entry(0, 0, createRecord(SECOND_ID, 1)),
        createEntry(1, 1),
        new Entry(9, 0, createRecord(FIRST_ID, 1)),
        createEntry(1, 2));

    assertAck(writer, 0, 2, Result.GAP, Result.GAP);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(1);
    assertThat(getState(SECOND_ID).position().end()).isEqualTo(3);
  }

  @Test
  void refusesRecordsButAppliesTheirCommitPositionAndTruncationsWhenFull() {
    long index = fillStore();

    sendFrame(writer, index, new Entry(0, 1, createRecord(FIRST_ID, 1)));

    assertAck(writer, index, index + 1, Result.FULL);
    assertThat(getState(FIRST_ID).position()).isEqualTo(new Position(1, 1));
    assertThat(getState(FIRST_ID).commit()).isEqualTo(new Position(1, 1));

    sendFrame(writer, index + 1, createTruncation(0, 1));

    assertAck(writer, index + 1, index + 2);
    assertThat(getState(FIRST_ID).position()).isEqualTo(new Position(1, 1, 1));
  }

  @Test
  void framesThatAFullNodeRefusesDoNotEvictAnUncommittedFrame() {
    long sequence = fillStore();
    Entry[] entries = new Entry[AppendFrame.MAX_ENTRY_COUNT];
    Arrays.fill(entries, createEntry(1, sequence - 1));
    sendFrame(writer, sequence, createTruncation(0, 1));

    // Retaining 128 of these frames would exceed InboundStreamTable.MAX_UNCOMMITTED_BYTES.
    for (int count = 1; count <= 128; count++) {
      sendFrame(writer, sequence + count, entries);
    }
    sendFrame(
        writer,
        new AppendFrame.Header(0, STREAM_ID, 0, sequence, sequence + 1, ANY_TOMBSTONE_GENERATION));

    assertThat(getState(FIRST_ID).commit()).isEqualTo(new Position(1, 1, 1));
  }

  @Test
  void refusesExpiredTombstoneGeneration() {
    cluster.changeState(state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 2));
    waitForDisk();

    sendFrame(writer, new AppendFrame.Header(0, STREAM_ID, 1, 0, 0, 0), createEntry(0, 1));

    assertAck(writer, 0, 2, Result.EXPIRED_GENERATION);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(1);
  }

  @Test
  void refusesEntryAfterRemovalOfTheVoter() {
    // Without a second source, the node cannot rejoin.
    cluster.pauseNode("b0");
    cluster.pauseNode("c0");
    removeVoter(0, "a0");

    sendFrame(writer, 1, createEntry(0, 1));

    assertAck(writer, 1, 2, Result.NOT_VOTER);
  }

  @Test
  void neitherBindsNorSharesSlotWithoutTheRightToItsLog() {
    RawClient otherClient = new RawClient(cluster.getNode("a0"), RESTRICTED_PRINCIPAL);
    bindSlots(otherClient);

    sendFrame(otherClient, 1, createEntry(0, 1));

    assertAck(otherClient, 1, 2, Result.GAP);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(1);
  }

  @Test
  void refusesClientOfProtocolVersion1() {
    RawClient client = new RawClient(cluster.getNode("a0"), "writer", 1);

    Failure failure = (Failure) client.getLastResponse();
    assertThat(failure.code()).isEqualTo(Failure.Code.UNSUPPORTED_VERSION);
    assertThat(failure.description())
        .contains("clientVersions=1-1 nodeVersion=" + Release.CURRENT.maxFeatureLevel());
    assertThat(client.isClosed()).isTrue();
  }

  /** Appends to {@link #SECOND_ID} until a frame is refused. Returns the next frame's sequence. */
  private long fillStore() {
    long index = 1;
    do {
      RecordBatch records = RecordBatch.create(SECOND_ID, index, List.of(new byte[256 << 10]));
      sendFrame(writer, index, new Entry(1, index++, records));
      assertThat(index).isLessThan(1000);
    } while (waitForAck(writer).refusals().isEmpty());
    return index;
  }

  private FrameAck assertAck(
      RawClient client, long expectedStart, long expectedEnd, Result... expectedRefusals) {
    FrameAck ack = waitForAck(client);
    assertThat(List.of(ack.startSequence(), ack.endSequence()))
        .containsExactly(expectedStart, expectedEnd);
    assertThat(ack.refusals())
        .map(refusal -> refusal.response().result())
        .containsExactly(expectedRefusals);
    return ack;
  }

  private FrameAck waitForAck(RawClient client) {
    waitForDisk();
    return (FrameAck) client.getLastResponse();
  }

  private void removeVoter(int zoneIndex, String nodeId) {
    cluster.changeState(
        state ->
            state.withPartitions(
                state.partitions().stream()
                    .map(old -> old.removeVoter(zoneIndex, nodeId))
                    .toList()));
    waitForDisk();
  }

  private RawClient connectClient() {
    return new RawClient(cluster.getNode("a0"), "writer");
  }

  private ReplicaState getState(QuorumLogId id) {
    RawClient reader = connectClient();
    reader.sendRequest(2, new GetStatus(id, ANY_TOMBSTONE_GENERATION));
    waitForDisk();
    return ((StatusResponse) reader.getLastResponse()).state();
  }

  private void waitForDisk() {
    cluster.runFor(Duration.ofMillis(100));
  }

  private static void bindSlots(RawClient client) {
    List<BindSlots.Binding> bindings =
        ID_BY_SLOT.stream()
            .map(id -> new BindSlots.Binding(ID_BY_SLOT.indexOf(id), id, ANY_TOMBSTONE_GENERATION))
            .toList();
    client.sendRequest(0, new BindSlots(STREAM_ID, 0, bindings));
  }

  private static void sendFrame(RawClient client, long sequence, Entry... entries) {
    sendFrame(
        client,
        new AppendFrame.Header(0, STREAM_ID, sequence, 0, 0, ANY_TOMBSTONE_GENERATION),
        entries);
  }

  private static void sendFrame(RawClient client, AppendFrame.Header header, Entry... entries) {
    ByteBuf frame = Unpooled.buffer().writeZero(AppendFrame.HEADER_BYTES);
    for (Entry entry : entries) {
      frame.writeBytes(entry.records.data().duplicate());
    }
    int recordBytes = frame.writerIndex() - AppendFrame.HEADER_BYTES;
    for (Entry entry : entries) {
      RecordBatch records = entry.records;
      AppendFrame.writeEntry(
          frame,
          entry.slot,
          entry.commitEnd,
          records.firstIndex(),
          records.count(),
          records.getSizeBytes());
    }
    AppendFrame.finishFrame(frame, 0, recordBytes, header);
    Frames.readFrame(frame, client::sendRequest);
  }

  private static Entry createEntry(int slot, long index) {
    return new Entry(slot, 0, createRecord(ID_BY_SLOT.get(slot), index));
  }

  private static Entry createTruncation(int slot, long index) {
    return new Entry(slot, index, RecordBatch.createEmpty(index));
  }

  /** Returns the first {@code recordCount} records of an atomic batch of two. */
  private static RecordBatch createBatchOfTwo(QuorumLogId id, long firstIndex, int recordCount) {
    List<byte[]> payloads =
        IntStream.range(0, recordCount)
            .mapToObj(
                batchIndex ->
                    ByteBuffer.allocate(RecordTrailer.MAX_BYTES)
                        .putInt(RecordTrailer.encodeBatchFields(batchIndex, 2))
                        .putLong(RecordTrailer.encodeBatchTimestamp(1))
                        .array())
            .toList();
    return RecordBatch.create(id, firstIndex, payloads);
  }

  private static RecordBatch createRecord(QuorumLogId id, long index) {
    return RecordBatch.create(id, index, List.of(new byte[] {1, 2, 3}));
  }
}
