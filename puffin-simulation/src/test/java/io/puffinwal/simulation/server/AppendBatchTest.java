package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendBatch;
import io.puffinwal.protocol.message.AppendBatchResponse;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AppendBatchTest {
  private static final long ANY_TOMBSTONE_GENERATION = Long.MAX_VALUE;
  private static final long BATCH_STREAM_ID = 101;
  private static final QuorumLogId FIRST_ID = new QuorumLogId(LogName.of("first"), 0, 1, 0);
  private static final QuorumLogId SECOND_ID = new QuorumLogId(LogName.of("second"), 0, 1, 0);

  /** Has every right, except to the log of {@link #FIRST_ID}. */
  private static final String RESTRICTED_PRINCIPAL = "restricted";

  private static final AccessPolicy ACCESS_POLICY =
      principal ->
          (right, name) ->
              !(RESTRICTED_PRINCIPAL.equals(principal) && FIRST_ID.name().equals(name));

  private final ByteBuf frame = Unpooled.buffer();
  private ScriptedCluster cluster;
  private RawClient writer;

  @BeforeEach
  void bindStreams() {
    cluster = ScriptedCluster.startWithoutOracle(1, ACCESS_POLICY, NodeMetrics.NONE);
    writer = connectClient();
    writer.sendRequest(
        1,
        new Append(
            FIRST_ID, 1, Position.ZERO, ANY_TOMBSTONE_GENERATION, createRecord(FIRST_ID, 0)));
    writer.sendRequest(
        3,
        new Append(
            SECOND_ID, 1, Position.ZERO, ANY_TOMBSTONE_GENERATION, createRecord(SECOND_ID, 0)));
    waitForDisk();
    AppendBatch.startFrame(frame, BATCH_STREAM_ID, 0);
  }

  @Test
  void acknowledgesAllEntriesTogetherOnceDurable() {
    addAppend(FIRST_ID, 1, 1);
    addAppend(SECOND_ID, 3, 1);
    addAppend(FIRST_ID, 1, 2);

    sendBatch(writer);
    assertThat(writer.getLastResponse()).isNotInstanceOf(AppendBatchResponse.class);
    waitForDisk();

    AppendBatchResponse response = (AppendBatchResponse) writer.getLastResponse();
    assertThat(response.getEntryCount()).isEqualTo(3);
    assertThat(response.getStreamId(1)).isEqualTo(3);
    assertThat(response.expandEntry(1, 1).acknowledged()).isEqualTo(new Position(1, 2));
    assertThat(response.expandEntry(2, 1).acknowledged()).isEqualTo(new Position(1, 3));
  }

  @Test
  void appliesCommitEntry() {
    AppendBatch.writeEntryHeader(frame, FIRST_ID.hashCode(), 1, ANY_TOMBSTONE_GENERATION, 1, 1, 0);

    sendBatch(writer);

    assertThat(getState(FIRST_ID).commit()).isEqualTo(new Position(1, 1));
  }

  @Test
  void answersGapToStreamOfAnotherConnection() {
    RawClient otherClient = connectClient();
    addAppend(FIRST_ID, 1, 1);

    sendBatch(otherClient);

    assertFirstSegmentRefused(otherClient, Result.GAP);
  }

  @Test
  void answersGapToStreamOfAnotherSegment() {
    addAppend(FIRST_ID, 3, 1);

    sendBatch(writer);

    assertFirstSegmentRefused(writer, Result.GAP);
    assertThat(getState(SECOND_ID).position().end()).isEqualTo(1);
  }

  @Test
  void fencesOnlyTheSealedSegment() {
    connectClient().sendRequest(2, new Seal(FIRST_ID, 2, 7, ANY_TOMBSTONE_GENERATION));
    waitForDisk();
    addAppend(FIRST_ID, 1, 1);
    addAppend(SECOND_ID, 3, 1);

    sendBatch(writer);
    waitForDisk();

    AppendBatchResponse response = (AppendBatchResponse) writer.getLastResponse();
    assertThat(response.getEntryCount()).isEqualTo(1);
    assertThat(response.getStreamId(0)).isEqualTo(3);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(1);
  }

  @Test
  void refusesRecordOfAnotherSegment() {
    AppendBatch.writeEntryHeader(frame, FIRST_ID.hashCode(), 1, ANY_TOMBSTONE_GENERATION, 0, 1, 1);
    frame.writeBytes(createRecord(SECOND_ID, 1).data());

    sendBatch(writer);

    assertThat(writer.getLastResponse()).isInstanceOf(Failure.class);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(1);
  }

  @Test
  void refusesRecordsButAppliesTheirCommitPositionWhenFull() {
    for (long index = 1; getLastResult(writer) == Result.OK; index++) {
      RecordBatch records = RecordBatch.create(SECOND_ID, index, List.of(new byte[256 << 10]));
      writer.sendRequest(
          3, new Append(SECOND_ID, 1, new Position(1, index), ANY_TOMBSTONE_GENERATION, records));
      waitForDisk();
    }
    AppendBatch.writeEntryHeader(frame, FIRST_ID.hashCode(), 1, ANY_TOMBSTONE_GENERATION, 1, 1, 1);
    frame.writeBytes(createRecord(FIRST_ID, 1).data());

    sendBatch(writer);
    waitForDisk();

    assertThat(getLastResult(writer)).isEqualTo(Result.FULL);
    assertThat(getState(FIRST_ID).position()).isEqualTo(new Position(1, 1));
    assertThat(getState(FIRST_ID).commit()).isEqualTo(new Position(1, 1));
  }

  @Test
  void refusesExpiredTombstoneGeneration() {
    cluster.changeState(state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 2));
    waitForDisk();
    AppendBatch.writeEntryHeader(frame, FIRST_ID.hashCode(), 1, 0, 0, 1, 1);
    frame.writeBytes(createRecord(FIRST_ID, 1).data());

    sendBatch(writer);

    assertFirstSegmentRefused(writer, Result.EXPIRED_ERA);
  }

  @Test
  void refusesEntryAfterRemovalOfTheVoter() {
    // Without a second source, the node cannot rejoin.
    cluster.pauseNode("b0");
    cluster.pauseNode("c0");
    cluster.changeState(
        state ->
            state.withPartitions(
                state.partitions().stream().map(old -> old.removeVoter(0, "a0")).toList()));
    waitForDisk();
    addAppend(FIRST_ID, 1, 1);

    sendBatch(writer);
    waitForDisk();

    assertThat(getLastResult(writer)).isEqualTo(Result.NOT_VOTER);
  }

  @Test
  void bindsNoStreamWithoutTheRightToItsLog() {
    RawClient otherClient = new RawClient(cluster.getNode("a0"), RESTRICTED_PRINCIPAL);
    otherClient.sendRequest(
        1,
        new Append(
            FIRST_ID, 1, Position.ZERO, ANY_TOMBSTONE_GENERATION, createRecord(FIRST_ID, 0)));
    assertThat(((Failure) otherClient.getLastResponse()).code())
        .isEqualTo(Failure.Code.PERMISSION_DENIED);
    addAppend(FIRST_ID, 1, 1);

    sendBatch(otherClient);

    assertFirstSegmentRefused(otherClient, Result.GAP);
  }

  private void assertFirstSegmentRefused(RawClient client, Result expectedResult) {
    assertThat(getLastResult(client)).isEqualTo(expectedResult);
    assertThat(getState(FIRST_ID).position().end()).isEqualTo(1);
  }

  private static Result getLastResult(RawClient client) {
    return ((AppendResponse) client.getLastResponse()).result();
  }

  private RawClient connectClient() {
    return new RawClient(cluster.getNode("a0"), "writer");
  }

  private void addAppend(QuorumLogId id, long streamId, long index) {
    AppendBatch.writeEntryHeader(
        frame, id.hashCode(), streamId, ANY_TOMBSTONE_GENERATION, 0, index, 1);
    frame.writeBytes(createRecord(id, index).data());
  }

  private void sendBatch(RawClient client) {
    Frames.finishFrame(frame, 0);
    Frames.readFrame(frame, client::sendRequest);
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

  private static RecordBatch createRecord(QuorumLogId id, long index) {
    return RecordBatch.create(id, index, List.of(new byte[] {1, 2, 3}));
  }
}
