package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The evidence that files are intact, across restarts. All times are simulated. */
class VerificationTest {
  private static final String FIRST_FILE = "journal-000000000000";
  private static final int LOG_COUNT = 100;
  private static final int RECORD_COUNT = 10;

  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);

  @BeforeEach
  void writeAndCheckpointRecords() {
    for (int logNumber = 0; logNumber < LOG_COUNT; logNumber++) {
      fixture.appendRecords(fixture.getOrCreateLog(logNumber), RECORD_COUNT);
      fixture.waitUntilDurable();
    }
    restartAndRun(Duration.ofSeconds(2));
  }

  @Test
  void keepsAFindingOfAReadThroughARestart() {
    damageRecord(0, 3);
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(RECORD_COUNT - 1);
    fixture.loop.runFor(Duration.ofSeconds(1));

    restartAndRun(Duration.ZERO);

    assertThat(fixture.getOrCreateLog(0).findMissingIndex(0)).isEqualTo(3);
  }

  @Test
  void scrubsTheLastLogOfANodeThatNeverCompletesACycle() {
    damageRecord(LOG_COUNT - 1, RECORD_COUNT - 1);

    for (int startCount = 0; startCount < 200 && fixture.damagedLogIds.isEmpty(); startCount++) {
      fixture.disk.losePower();
      fixture.openStore();
      fixture.beginIncarnation();
      fixture.loop.runFor(fixture.settings.scrubInterval().plusMillis(3));
    }

    assertThat(fixture.damagedLogIds).containsExactly(TestRecords.createSegmentId(LOG_COUNT - 1));
  }

  @Test
  void scrubsANodeThatRestartsMoreOftenThanThePauseLasts() {
    damageRecord(0, 3);

    for (int startCount = 0; startCount < 11; startCount++) {
      restartAndRun(Duration.ofSeconds(5));
    }

    assertThat(fixture.damagedLogIds).containsExactly(TestRecords.createSegmentId(0));
  }

  @Test
  void continuesACycleAfterEachRestart() {
    // At one disk request per record, the cycle takes 10 s.
    StoreFixture large = new StoreFixture(1, fixture.settings.withCapacityBytes(64 << 20), 40);
    StoredLog log = large.getOrCreateLog(0);
    for (int count = 0; count < 80_000; count++) {
      large.appendRecords(log, 1);
      if (count % 100 == 0) {
        large.waitUntilDurable();
      }
    }
    large.appendRecords(log, 10);
    large.waitUntilDurable();
    large.damageBytes(
        ByteBufUtil.getBytes(large.records.createBatch(log.getId(), 80_005, 80_006).data(), 4, 4));
    large.loop.runFor(
        large
            .settings
            .scrubInterval()
            .minusSeconds(large.loop.getNanoTime() / 1_000_000_000)
            .plusSeconds(3));
    assertThat(large.damagedLogIds).isEmpty();

    int startCount = 0;
    for (; startCount < 8 && large.damagedLogIds.isEmpty(); startCount++) {
      large.restartAfterPowerLoss();
      large.loop.runFor(Duration.ofSeconds(3));
    }

    assertThat(startCount).isBetween(2, 7);
  }

  @Test
  void verifiesAChangedFileAtEveryStartUntilTheResultIsDurable() {
    damageRecord(0, 3);
    fixture.disk.touchFile(FIRST_FILE);

    int verifyingStartCount = 0;
    for (int micros = 0; micros < 30_000; micros += 500) {
      fixture.disk.losePower();
      fixture.openStore();
      verifyingStartCount += fixture.store.isVerifyingFiles() ? 1 : 0;
      assertThat(
              fixture.store.isVerifyingFiles()
                  || fixture.getOrCreateLog(0).findMissingIndex(0) == 3)
          .isTrue();
      fixture.beginIncarnation();
      fixture.loop.runFor(Duration.ofNanos(micros * 1000L));
    }

    assertThat(verifyingStartCount).isBetween(2, 50);
  }

  @Test
  void verifiesAFileWithReadErrorsAtTheNextStart() {
    fixture.disk.touchFile(FIRST_FILE);
    restartAndRun(Duration.ofSeconds(2));
    fixture.disk.setUnreadable(FIRST_FILE, 0, 4096);
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isZero();
    fixture.loop.runFor(Duration.ofSeconds(1));

    restartAndRun(Duration.ofSeconds(2));

    assertThat(fixture.getOrCreateLog(0).findUnreadableIndex(0)).isZero();
  }

  @Test
  void findsADeletionDuringAVerification() {
    fixture.isStalled = (method, _) -> method.equals("runTask");
    fixture.disk.touchFile(FIRST_FILE);
    fixture.loop.runUntil(fixture.store::isVerifyingFiles);

    fixture.disk.deleteFile("journal-000000000001");
    fixture.loop.runFor(Duration.ofSeconds(2));

    assertThat(fixture.failures).singleElement().asString().contains("change=MISSING");
  }

  private void damageRecord(int logNumber, long index) {
    StoredLog log = fixture.getOrCreateLog(logNumber);
    fixture.damageBytes(fixture.records.createPayload(log.getId(), index));
  }

  private void restartAndRun(Duration duration) {
    fixture.restartAfterPowerLoss();
    fixture.loop.runFor(duration);
  }
}
