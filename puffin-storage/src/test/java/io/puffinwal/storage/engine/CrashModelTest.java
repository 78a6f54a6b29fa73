package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.engine.StoreModel.LogModel;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a store with a model under random operations and crashes. Use {@code
 * -Dstorage.seedCount=N} for longer runs.
 */
@Tag("slow")
class CrashModelTest {
  private static final int STEP_COUNT = 3000;

  private final StoreModel model = new StoreModel();
  private final Map<QuorumLogId, StoredLog> logs = new TreeMap<>();
  private StoreFixture fixture;
  private SplittableRandom random;
  private boolean hasFlippedBits;
  private boolean isReleasingFile;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("storage.seedCount", 100));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void keepsAPrefixOfWritesThatIncludesAllDurableOnes(long seed) {
    runSteps(seed, false);

    assertThat(fixture.damagedLogIds).isEmpty();
    assertThat(fixture.disk.getTotalBytes()).isLessThanOrEqualTo(fixture.settings.capacityBytes());
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void neverServesDamageOrLosesStateUnnoticed(long seed) {
    runSteps(seed, true);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void keepsEveryRecordIfACrashFollowsTheReleaseOfAFile(long seed) {
    createFixture(seed);
    fixture.isStalled =
        (method, arguments) -> {
          isReleasingFile |=
              method.equals("renameFile") && arguments.get(1).toString().startsWith("free-");
          return false;
        };
    int logCount = random.nextInt(1, 20);
    int trimPeriod = random.nextInt(2, 20);
    int releaseCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      changeLog(TestRecords.createSegmentId(random.nextInt(logCount)));
      // With an odd seed, log 0 is not trimmed here, and compaction has to move its records.
      int logNumber = random.nextInt(logCount);
      if (random.nextInt(trimPeriod) == 0 && logNumber >= seed % 2) {
        trimCommittedRecords(TestRecords.createSegmentId(logNumber));
      }
      // Writes are slow at times, so that a checkpoint can overlap a trim that is not durable.
      fixture.disk.setLatency(Duration.ZERO, Duration.ofNanos(1L << random.nextInt(16, 26)));
      long endNanos = fixture.loop.getNanoTime() + random.nextLong(1L << random.nextInt(20, 26));
      fixture.loop.schedule(endNanos - fixture.loop.getNanoTime(), () -> {});
      fixture.loop.runUntil(() -> isReleasingFile || fixture.loop.getNanoTime() >= endNanos);
      if (isReleasingFile && ++releaseCount % 3 == 0) {
        crashAndVerify();
        logs.values().forEach(this::verifyRecords);
      }
      isReleasingFile = false;
    }

    assertThat(releaseCount).isPositive();
    assertThat(fixture.damagedLogIds).isEmpty();
    assertThat(fixture.failures).isEmpty();
  }

  private void trimCommittedRecords(QuorumLogId id) {
    StoredLog log = logs.get(id);
    if (log != null && !log.getState().isDeleted()) {
      ReplicaState state = log.getState().withCommit(log.getState().position());
      write(log, state.withTrimIndex(pickBetween(state.trimIndex(), state.commit().end())), 0, 0);
    }
  }

  private void createFixture(long seed) {
    random = new SplittableRandom(seed);
    int fileBytes = 4096 << random.nextInt(2);
    StoreSettings settings =
        new StoreSettings(
            (long) fileBytes * random.nextInt(32, 100),
            fileBytes,
            random.nextInt(3) * 10_000L,
            random.nextInt(2000, 40_000),
            Duration.ofMillis(random.nextInt(100, 2000)),
            random.nextInt(2, 9),
            Duration.ofMillis(random.nextInt(100, 5000)));
    fixture = new StoreFixture(seed, settings, random.nextInt(50, 600));
  }

  private void runSteps(long seed, boolean isFlippingBits) {
    createFixture(seed);
    int fileBytes = fixture.settings.fileBytes();
    int logCount = random.nextInt(1, 20);
    int crashPeriod = random.nextInt(30, 1000);
    for (int step = 0; step < STEP_COUNT; step++) {
      changeLog(TestRecords.createSegmentId(random.nextInt(logCount)));
      if (random.nextInt(3) == 0) {
        fixture.loop.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(10, 27))));
      }
      if (fixture.store.getWriteOffset() - fixture.store.getDurableOffset() > fileBytes) {
        fixture.waitUntilDurable();
      }
      if (isFlippingBits && random.nextInt(100) == 0) {
        flipDataBit();
      }
      if (random.nextInt(crashPeriod) == 0) {
        crashAndVerify();
      }
    }
    crashAndVerify();
    logs.values().forEach(this::verifyRecords);
    assertThat(fixture.failures).isEmpty();
  }

  private void flipDataBit() {
    var fileNames = fixture.disk.listFiles();
    String fileName = fileNames.get(random.nextInt(fileNames.size()));
    // The second manifest stays intact; without both the directory cannot be opened.
    if (!fileName.equals("manifest-b")) {
      byte[] content = fixture.disk.getContent(fileName);
      content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
      hasFlippedBits = true;
    }
  }

  private void changeLog(QuorumLogId id) {
    StoredLog log = logs.computeIfAbsent(id, fixture.store::createLog);
    ReplicaState state = log.getState();
    long end = state.position().end();
    int choice = random.nextInt(1000);
    if (choice < 2 || state.isDeleted()) {
      fixture.store.removeLog(logs.remove(id));
      model.recordRemoval(fixture.store.getWriteOffset(), id);
    } else if (choice < 4) {
      write(log, ReplicaState.TOMBSTONE, 0, 0);
    } else if (choice < 40) {
      // Logs in partition 1 keep their records until the disk is full.
      if (id.partition() != 1 || fixture.store.isFull()) {
        write(log, state.withTrimIndex(pickBetween(state.trimIndex(), state.commit().end())), 0, 0);
      }
    } else if (choice < 60) {
      long epoch = state.promisedEpoch() + 1;
      Position position = new Position(epoch, pickBetween(state.commit().end(), end));
      write(log, moveTo(state.withPromise(epoch, random.nextLong()), position), 0, 0);
    } else if (choice < 70) {
      Position position = new Position(state.position().epoch(), end + random.nextInt(10));
      write(log, moveTo(state, position).withCommit(position), 0, 0);
    } else if (choice < 200) {
      fixture.store.updateCommit(log, state.withCommit(state.position()));
    } else if (choice < 300) {
      startRead(log);
    } else if (!fixture.store.isFull()) {
      long start = choice < 360 ? pickBetween(0, end) : end;
      long newEnd = start + 1 + random.nextInt(1 << random.nextInt(4));
      long positionEnd = start == end ? newEnd : end;
      write(log, moveTo(state, new Position(state.position().epoch(), positionEnd)), start, newEnd);
    }
  }

  private static ReplicaState moveTo(ReplicaState state, Position position) {
    return state.withPosition(position, state.entry());
  }

  private long pickBetween(long minimum, long maximum) {
    return random.nextLong(minimum, maximum + 1);
  }

  private void write(StoredLog log, ReplicaState state, long start, long end) {
    fixture.store.write(log, state, fixture.records.createBatch(log.getId(), start, end));
    model.recordWrite(log.getLastWriteOffset(), log.getId(), state, start, end);
    verifyStoredIndexes(log);
  }

  private void startRead(StoredLog log) {
    long start = pickBetween(log.getState().trimIndex(), log.getState().position().end());
    long end = start + 1 + random.nextInt(100);
    int maxBytes = random.nextInt(10_000);
    long initialEnd = Math.min(end, log.findMissingIndex(start));
    ReplicaState initialState = log.getState();
    fixture.store.readRecords(
        log,
        start,
        end,
        maxBytes,
        SchedulingGroup.TAIL,
        new RequestScope(),
        batch -> {
          fixture.assertContent(log.getId(), batch);
          assertThat(batch.firstIndex()).isEqualTo(start);
          assertThat(batch.getEndIndex()).isLessThanOrEqualTo(log.findMissingIndex(start));
          assertThat(batch.count() <= 1 || batch.getSizeBytes() <= maxBytes).isTrue();
          boolean isUnchanged = initialState.equals(log.getState()) && logs.containsValue(log);
          if (isUnchanged && !hasFlippedBits && batch.getEndIndex() < initialEnd) {
            RecordBatch longer =
                fixture.records.createBatch(log.getId(), start, batch.getEndIndex() + 1);
            assertThat(batch.count()).isPositive();
            assertThat(longer.getSizeBytes()).isGreaterThan(maxBytes);
          }
        });
  }

  private void crashAndVerify() {
    DiskMark markBeforeCrash = fixture.store.getDurableMark();
    if (random.nextBoolean()) {
      fixture.disk.losePower();
    }
    fixture.openStore();
    DiskMark mark = fixture.store.getDurableMark();
    if (random.nextBoolean()) {
      fixture.disk.losePower();
      fixture.openStore();
      assertThat(fixture.store.getDurableMark()).as("mark after a second crash").isEqualTo(mark);
    }
    logs.clear();
    fixture.store.listLogs().forEach(log -> assertThat(logs.put(log.getId(), log)).isNull());
    model.rollBackTo(mark.offset());
    if (fixture.store.hasLostState() || mark.compareTo(markBeforeCrash) < 0) {
      assertThat(hasFlippedBits).as("state is lost only by damage").isTrue();
      adoptStoreContent();
    }
    assertThat(logs.keySet()).isEqualTo(model.logs.keySet());
    logs.values().forEach(this::verifyState);
    fixture.beginIncarnation();
    if (hasFlippedBits) {
      fixture.waitUntilDurable();
    }
    if (random.nextInt(4) == 0) {
      logs.values().forEach(this::verifyRecords);
    }
  }

  private void adoptStoreContent() {
    model.logs.clear();
    logs.forEach((id, log) -> model.logs.put(id, new LogModel(log.getState(), listIndexes(log))));
  }

  private void verifyState(StoredLog log) {
    ReplicaState expected = model.logs.get(log.getId()).state();
    ReplicaState actual = log.getState();
    assertThat(actual.withCommit(expected.commit())).isEqualTo(expected);
    assertThat(actual.commit()).isBetween(expected.commit(), expected.position());
    verifyStoredIndexes(log);
  }

  private void verifyStoredIndexes(StoredLog log) {
    BitSet expected = model.logs.get(log.getId()).storedIndexes();
    if (hasFlippedBits) {
      assertThat(listIndexes(log).stream())
          .allMatch(i -> i >= log.getState().trimIndex() && i < log.getState().position().end());
    } else {
      assertThat(listIndexes(log)).isEqualTo(expected);
    }
  }

  private void verifyRecords(StoredLog log) {
    int expectedCount = model.logs.get(log.getId()).storedIndexes().cardinality();
    long count = fixture.countReadableRecords(log);
    assertThat(hasFlippedBits || count == expectedCount).isTrue();
  }

  private static BitSet listIndexes(StoredLog log) {
    BitSet indexes = new BitSet();
    for (long start = log.findStoredIndex(0); start != Long.MAX_VALUE; ) {
      long end = log.findMissingIndex(start);
      indexes.set((int) start, (int) end);
      start = log.findStoredIndex(end);
    }
    return indexes;
  }
}
