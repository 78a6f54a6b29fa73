package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One start does not see a part of the journal, and the next one does. */
class StaleBatchTest {
  private static final int LOG_COUNT = 20;

  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);

  @BeforeEach
  void writeLogs() {
    for (int batch = 0; batch < 5 * LOG_COUNT; batch++) {
      fixture.appendRecords(fixture.getOrCreateLog(batch % LOG_COUNT), 3);
      fixture.waitUntilDurable();
    }
    fixture.disk.losePower();
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 4096, 8192, 20_480})
  void neverReplaysBatchesBeyondTheEndThatAnEarlierStartFound(int hiddenOffset) {
    assertHiddenRangeStaysUnused(hiddenOffset, 8192 * fixture.listFiles("journal-").size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 4096, 8192, 20_480})
  void neverReplaysBatchesInAGapThatAnEarlierStartFound(int hiddenOffset) {
    assertHiddenRangeStaysUnused(hiddenOffset, hiddenOffset + 16_384);
  }

  @Test
  void neverAppliesAStateToALogThatWasDefinedInAGap() {
    restartWithoutCheckpoint();
    int gapStartOffset = getEndOffset();
    fixture.appendRecords(fixture.getOrCreateLog(100), 1);
    fixture.waitUntilDurable();
    int gapEndOffset = getEndOffset();
    fixture.appendRecords(fixture.getOrCreateLog(0), 1);
    fixture.waitUntilDurable();
    int restartOffset = getEndOffset();
    fixture.disk.losePower();
    byte[] original = readJournal();
    writeJournal(new byte[original.length], gapStartOffset, gapEndOffset);
    restartWithoutCheckpoint();
    fixture.appendRecords(fixture.getOrCreateLog(101), 1);
    fixture.waitUntilDurable();
    int definitionEndOffset = getEndOffset();
    fixture.appendRecords(fixture.getOrCreateLog(101), 6);
    fixture.waitUntilDurable();
    fixture.disk.losePower();
    writeJournal(original, gapStartOffset, gapEndOffset);
    writeJournal(new byte[original.length], restartOffset, definitionEndOffset);

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isTrue();
    assertThat(fixture.getOrCreateLog(100).getState()).isEqualTo(TestRecords.createState(0, 1));
  }

  @Test
  void reportsLostStateIfABatchComesFromACloneOfTheDirectory() {
    MemoryDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    writeFirstBatch(1);
    byte[] cloneJournal = readJournal();
    fixture.disk.restoreSnapshot(snapshot);
    writeFirstBatch(2);
    byte[] ownJournal = readJournal();
    fixture.appendRecords(fixture.getOrCreateLog(1), 1);
    fixture.waitUntilDurable();
    fixture.disk.losePower();
    for (int offset = 0; offset < Math.min(cloneJournal.length, ownJournal.length); offset++) {
      if (cloneJournal[offset] != ownJournal[offset]) {
        writeJournal(cloneJournal, offset, offset + 1);
      }
    }

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest-a", "manifest-b"})
  void reportsLostStateIfAManifestComesFromACloneOfTheDirectory(String fileName) {
    MemoryDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    fixture.restartAfterPowerLoss();
    for (int batch = 0; batch < LOG_COUNT; batch++) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 3);
      fixture.waitUntilDurable();
    }
    restartWithCheckpoint();
    byte[] cloneManifest = fixture.disk.getContent(fileName).clone();
    int cloneEndOffset = getEndOffset();
    fixture.disk.losePower();
    fixture.disk.restoreSnapshot(snapshot);
    // The start count equals the clone's, but the last checkpoint has a lower offset.
    restartWithoutCheckpoint();
    restartWithCheckpoint();
    while (getEndOffset() < cloneEndOffset + 1024) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 1);
      fixture.waitUntilDurable();
    }
    fixture.disk.losePower();
    fixture.disk.replaceFile(fileName, cloneManifest);

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isTrue();
    restartWithCheckpoint();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.hasLostState()).isFalse();
  }

  private void restartWithCheckpoint() {
    fixture.isStalled = (_, _) -> false;
    fixture.restartAfterPowerLoss();
    fixture.loop.runFor(Duration.ofMillis(50));
  }

  private void writeFirstBatch(long ownerId) {
    fixture.openStore();
    stallCheckpoints();
    fixture.store.beginIncarnation(2);
    StoredLog log = fixture.getOrCreateLog(0);
    fixture.writeState(log, log.getState().withPromise(2, ownerId));
    fixture.waitUntilDurable();
  }

  /** Without a further checkpoint, the next start replays the same range again. */
  private void restartWithoutCheckpoint() {
    fixture.disk.losePower();
    fixture.openStore();
    stallCheckpoints();
    fixture.beginIncarnation();
    fixture.waitUntilDurable();
  }

  private void stallCheckpoints() {
    DiskMark initialMark = fixture.store.getDurableMark();
    fixture.isStalled =
        (method, arguments) ->
            method.equals("write")
                && arguments.getFirst().toString().startsWith("manifest-")
                && !fixture.store.getDurableMark().equals(initialMark);
  }

  private int getEndOffset() {
    return (int) (fixture.store.getWriteOffset() + StoreFixture.BLOCK_BYTES - 1)
        & -StoreFixture.BLOCK_BYTES;
  }

  private void assertHiddenRangeStaysUnused(int startOffset, int endOffset) {
    byte[] original = readJournal();
    writeJournal(new byte[original.length], startOffset, endOffset);
    restartWithoutCheckpoint();
    fixture.appendRecords(fixture.getOrCreateLog(LOG_COUNT), 1);
    fixture.waitUntilDurable();
    Map<QuorumLogId, ReplicaState> expectedStates = fixture.getStates();
    fixture.disk.losePower();
    byte[] current = readJournal();
    byte[] zeros = new byte[StoreFixture.BLOCK_BYTES];
    for (int offset = startOffset; offset < endOffset; offset += zeros.length) {
      if (Arrays.equals(current, offset, offset + zeros.length, zeros, 0, zeros.length)) {
        writeJournal(original, offset, offset + zeros.length);
      }
    }

    fixture.openStore();

    assertThat(fixture.getStates()).isEqualTo(expectedStates);
    assertThat(fixture.store.hasLostState()).isFalse();
  }

  private byte[] readJournal() {
    return ByteBufUtil.getBytes(wrapJournal());
  }

  private void writeJournal(byte[] source, int startOffset, int endOffset) {
    wrapJournal().setBytes(startOffset, source, startOffset, endOffset - startOffset);
  }

  private ByteBuf wrapJournal() {
    return Unpooled.wrappedBuffer(
        fixture.listFiles("journal-").stream()
            .map(fixture.disk::getContent)
            .toArray(byte[][]::new));
  }
}
