package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.storage.LiveLogs;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameWriterTest {
  private static final StoreSettings SETTINGS = StoreSettings.createDefault(128 << 20);

  /** The larger size makes entries exceed one chunk, and some records too. */
  @ParameterizedTest
  @ValueSource(ints = {100, 80_000})
  void recoversStateAndRecordsOfFrames(int maxPayloadBytes) {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, maxPayloadBytes);
    for (int logNumber = 0; logNumber < 3; logNumber++) {
      fixture.appendRecords(fixture.getOrCreateLog(logNumber), 1);
    }
    for (int frameCount = 0; frameCount < 40; frameCount++) {
      StoredLog[] logs =
          fixture.random.ints(4, 0, 3).mapToObj(fixture::getOrCreateLog).toArray(StoredLog[]::new);
      assertThat(appendFrame(fixture, logs)).isEqualTo(4);
      assertThat(logs[0].getLastWriteOffset())
          .isGreaterThan(fixture.store.getDurableOffset())
          .isLessThanOrEqualTo(fixture.store.getWriteOffset());
      fixture.waitUntilDurable();
    }
    Map<QuorumLogId, ReplicaState> expectedStates = fixture.getStates();

    fixture.restartAfterPowerLoss();

    assertThat(fixture.getStates()).isEqualTo(expectedStates);
    for (StoredLog log : fixture.store.listLogs()) {
      assertThat(fixture.countReadableRecords(log)).isEqualTo(log.getState().position().end());
    }
  }

  @Test
  void stopsAtLogThatIsNotOpenAndIgnoresItsCommit() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 100);
    ReplicaState open = TestRecords.createState(0, 5).withCommit(Position.ZERO);
    StoredLog first = fixture.getOrCreateLog(0);
    fixture.appendRecords(first, 1);
    StoredLog[] logs = {first, fixture.getOrCreateLog(1)};
    for (ReplicaState state :
        List.of(
            ReplicaState.EMPTY.withPromise(1, ReplicaState.NO_OWNER),
            open.withPromise(2, 7),
            open.withPromise(2, 7).withPosition(new Position(2, 5), open.entry()),
            ReplicaState.TOMBSTONE)) {
      fixture.writeState(logs[1], state);

      assertThat(appendFrame(fixture, logs)).isOne();
      assertThat(advanceCommit(fixture, logs[1], 5)).isZero();
      assertThat(logs[1].getState()).isEqualTo(state);
    }
  }

  @Test
  void commitsAtMostThePosition() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 100);
    StoredLog log = fixture.getOrCreateLog(0);
    fixture.writeState(log, TestRecords.createState(0, 5).withCommit(Position.ZERO));

    assertThat(advanceCommit(fixture, log, 9)).isEqualTo(5);
    assertThat(advanceCommit(fixture, log, 3)).isZero();
    assertThat(log.getState().commit()).isEqualTo(new Position(1, 5));
  }

  @Test
  void ignoresHandleOfRemovedLogAfterItsRowIsReused() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 100);
    LiveLogs liveLogs = fixture.store.getLiveLogs();
    fixture.appendRecords(fixture.getOrCreateLog(0), 1);
    long[] staleHandles = {liveLogs.getHandle(fixture.getOrCreateLog(0))};
    fixture.store.removeLog(fixture.getOrCreateLog(0));
    StoredLog[] logs = {fixture.getOrCreateLog(1)};
    ReplicaState state = TestRecords.createState(0, 5).withCommit(Position.ZERO);
    fixture.writeState(logs[0], state);

    assertThat(liveLogs.getHandle(logs[0])).isNotEqualTo(staleHandles[0]);
    assertThat(liveLogs.findLog(staleHandles[0])).isNull();
    assertThat(liveLogs.advanceCommit(staleHandles[0], 1)).isZero();
    assertThat(liveLogs.appendEntries(createFrame(fixture, logs), staleHandles, 0, 1, new long[1]))
        .isZero();
    assertThat(logs[0].getState()).isEqualTo(state);
  }

  @Test
  void discardsPendingChunksBeyondAMarker() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 100);
    StoredLog log = fixture.getOrCreateLog(0);
    fixture.appendRecords(log, 1);
    appendFrame(fixture, new StoredLog[] {log, log, log});

    fixture.writeState(
        log,
        TestRecords.createState(0, 1)
            .withPromise(2, 7)
            .withPosition(new Position(2, 2), new byte[0]));

    assertThat(fixture.countReadableRecords(log)).isEqualTo(2);
    fixture.writeState(log, ReplicaState.TOMBSTONE);
    assertThat(fixture.store.getStatistics().liveBytes()).isZero();
  }

  static int appendFrame(StoreFixture fixture, StoredLog[] logs) {
    LiveLogs liveLogs = fixture.store.getLiveLogs();
    long[] handles = Arrays.stream(logs).mapToLong(liveLogs::getHandle).toArray();
    return liveLogs.appendEntries(
        createFrame(fixture, logs), handles, 0, logs.length, new long[logs.length]);
  }

  private static long advanceCommit(StoreFixture fixture, StoredLog log, long commitEnd) {
    LiveLogs liveLogs = fixture.store.getLiveLogs();
    return liveLogs.advanceCommit(liveLogs.getHandle(log), commitEnd);
  }

  /** Returns a frame with one entry per element of {@code logs}, each continuing its log. */
  private static AppendFrame createFrame(StoreFixture fixture, StoredLog[] logs) {
    Map<StoredLog, Long> endByLog = new HashMap<>();
    ByteBuf frame = Unpooled.buffer().writeZero(AppendFrame.HEADER_BYTES);
    ByteBuf entries = Unpooled.buffer();
    for (StoredLog log : logs) {
      long start = endByLog.getOrDefault(log, log.getState().position().end());
      RecordBatch records =
          fixture.records.createBatch(log.getId(), start, start + fixture.random.nextInt(1, 5));
      endByLog.put(log, records.getEndIndex());
      AppendFrame.writeEntry(
          entries, 0, Math.max(0, start - 2), start, records.count(), records.getSizeBytes());
      frame.writeBytes(records.data());
    }
    int recordBytes = frame.writerIndex() - AppendFrame.HEADER_BYTES;
    AppendFrame.finishFrame(
        frame.writeBytes(entries), 0, recordBytes, new AppendFrame.Header(0, 0, 0, 0, 0, 0));
    List<Message> messages = new ArrayList<>();
    Frames.readFrame(frame, (_, message) -> messages.add(message));
    return (AppendFrame) messages.getFirst();
  }
}
