package io.puffinwal.simulation.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogRecord;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.Violation;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Feeds the oracle histories that break one promise each. */
class LogHistoryTest {
  private final Scheduler scheduler = new Scheduler(1, null);
  private final LogHistory log = new Oracle(scheduler, 3).getLog("ledger");

  @Test
  void acceptsATakeoverThatRecoversOneOfTwoAmbiguousAppends() {
    openAt(1, 0);
    AppendHistory recovered = addAppend(1, 2);
    AppendHistory lost = addAppend(1, 1);
    openAt(2, 1);
    log.checkOutcome(lost, AppendOutcome.ABSENT);
    log.checkAcknowledged(addAppend(2, 3));
    log.checkRecords(0, List.of(new LogRecord(0, 1, recovered.getPayload())));

    assertThat(findViolatedInvariant()).isNull();
    assertThat(recovered.getOutcome()).isEqualTo(AppendOutcome.COMMITTED);
  }

  @Test
  void reportsAnAcknowledgementWithOneDurableCopy() {
    openAt(1, 0);
    log.checkAcknowledged(addAppend(1, 1));

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.MAJORITY_DURABILITY);
  }

  @Test
  void reportsAnOpenThatLosesAnAcknowledgedRecord() {
    openAt(1, 0);
    log.checkAcknowledged(addAppend(1, 2));
    openAt(2, 0);

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.LINEARIZABLE_TAIL);
  }

  @Test
  void reportsAnAcknowledgementBeyondASettledEnd() {
    openAt(1, 0);
    AppendHistory late = addAppend(1, 3);
    openAt(2, 0);
    log.checkAcknowledged(late);

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.FENCING);
  }

  @Test
  void reportsARejectedAppendThatIsRecovered() {
    openAt(1, 0);
    log.checkOutcome(addAppend(1, 3), AppendOutcome.ABSENT);
    openAt(2, 1);

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.STABLE_OUTCOME);
  }

  @Test
  void reportsTwoOwnersOfOneEpoch() {
    LogHistory.Bounds before = log.getBounds();
    log.checkOpen(before, 1, 0, 0);
    log.checkOpen(before, 1, 0, 0);

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.SINGLE_OWNER);
  }

  @Test
  void reportsAReadOfOtherBytes() {
    openAt(1, 0);
    log.checkAcknowledged(addAppend(1, 2));
    log.checkRecords(0, List.of(new LogRecord(0, 1, new byte[8])));

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.RECORD_IDENTITY);
  }

  @Test
  void reportsAGapInARead() {
    openAt(1, 0);
    addAppend(1, 2);
    log.checkRecords(0, List.of(new LogRecord(1, 1, addAppend(1, 2).getPayload())));

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.SEQUENCE_ORDER);
  }

  @Test
  void reportsATruncationThatNobodyRequested() {
    openAt(1, 0);
    log.checkAcknowledged(addAppend(1, 2));
    log.checkTruncated(0, 1);

    assertThat(findViolatedInvariant()).isEqualTo(Invariant.TRUNCATION);
  }

  private void openAt(long epoch, long settledEnd) {
    log.checkOpen(log.getBounds(), epoch, 0, settledEnd);
  }

  private AppendHistory addAppend(long epoch, int durableZoneCount) {
    long sequence = log.getNextSequence(epoch);
    AppendHistory append =
        log.addAppend(
            epoch, sequence, AppendHistory.createPayload(sequence, 8, scheduler.getRandom()));
    Arrays.fill(append.copyCountByZone, 0, durableZoneCount, 1);
    return append;
  }

  private Invariant findViolatedInvariant() {
    Violation violation =
        catchThrowableOfType(Violation.class, () -> scheduler.runFor(Duration.ZERO));
    return violation == null ? null : violation.getInvariant();
  }
}
