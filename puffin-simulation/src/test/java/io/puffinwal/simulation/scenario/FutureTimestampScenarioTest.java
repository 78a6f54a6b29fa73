package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** R28: no record gets a future timestamp, and a log that has one can return to the present. */
class FutureTimestampScenarioTest extends DirectClientScenario {
  private static final byte[] PAYLOAD = {1};
  private static final Duration LEAD = Duration.ofDays(72 * 365);

  private PuffinClient client;

  @RepeatedTest(1)
  void importRefusesATimeBeyondTheClusters() {
    LogWriter writer = openWriterWithClockShift(Duration.ZERO);
    long nowMillis = getTrueMillis();

    for (long timestampMillis :
        new long[] {
          nowMillis + 2_100, nowMillis + LEAD.toMillis(), nowMillis * 1000, Long.MAX_VALUE
        }) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> waitForResult(writer.importRecord(PAYLOAD, timestampMillis)))
          .withMessageContaining("log=log timestampMillis=" + timestampMillis);
    }
    assertThat(waitForResult(writer.importRecord(PAYLOAD, nowMillis))).isZero();
    assertThat(readTimestampMillis(0)).isEqualTo(nowMillis);
    assertAppendHasCurrentTime(writer);
  }

  @RepeatedTest(1)
  void importRefusesTheTimeOfAWritersClockThatIsAhead() {
    LogWriter writer = openWriterWithClockShift(Duration.ofDays(1));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> waitForResult(writer.importRecord(PAYLOAD, getTrueMillis() + 60_000)));
  }

  @RepeatedTest(1)
  void importAcceptsTheCurrentTimeFromAWriterWhoseClockIsBehind() {
    LogWriter writer = openWriterWithClockShift(Duration.ofDays(-1));
    long nowMillis = getTrueMillis();

    assertThat(readTimestampMillis(waitForResult(writer.importRecord(PAYLOAD, nowMillis))))
        .isEqualTo(nowMillis);
  }

  @RepeatedTest(1)
  void raisedTimestampAppliesToRecordsAndBatchesAndOutlastsATakeover() {
    LogWriter writer = openWriterWithClockShift(Duration.ZERO);
    long causeMillis = getTrueMillis() + 3_200;

    writer.raiseTimestamp(causeMillis);
    writer.raiseTimestamp(1);
    waitForResult(writer.appendRecord(PAYLOAD));
    waitForResult(writer.appendBatch(List.of(PAYLOAD, PAYLOAD)));

    assertThat(List.of(0L, 1L, 2L)).map(this::readTimestampMillis).containsOnly(causeMillis);
    assertThat(writer.getLastTimestampMillis()).isEqualTo(causeMillis);
    assertThat(waitForResult(client.openWriter("log")).getLastTimestampMillis())
        .isEqualTo(causeMillis);
  }

  @RepeatedTest(1)
  void raiseRefusesATimeBeyondTheClusters() {
    LogWriter writer = openWriterWithClockShift(Duration.ZERO);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> writer.raiseTimestamp(getTrueMillis() + 5_100));

    assertAppendHasCurrentTime(writer);
  }

  @RepeatedTest(1)
  void futureTimestampOutlastsATakeoverAndATruncation() {
    long futureMillis = commitFutureRecord();
    waitForResult(waitForResult(client.openWriter("log")).truncateLog(1));

    LogWriter writer = waitForResult(client.openWriter("log"));

    assertThat(readTimestampMillis(waitForResult(writer.appendRecord(PAYLOAD))))
        .isEqualTo(futureMillis);
  }

  @RepeatedTest(1)
  void deletionEndsAFutureTimestampAndKeepsSequencesAndOutcomes() {
    commitFutureRecord();
    waitForResult(waitForResult(client.openWriter("log")).deleteLog());

    LogWriter writer = waitForResult(client.openWriter("log"));

    assertThat(writer.getSettledEndSequence()).isOne();
    assertAppendHasCurrentTime(writer);
    assertAppendHasCurrentTime(waitForResult(client.openWriter("log")));
    assertThat(waitForResult(client.resolveAppend("log", 1, 0))).isEqualTo(AppendOutcome.COMMITTED);
  }

  /** Stores what an import of release 0.3.1 could: a future record in an epoch of the present. */
  private long commitFutureRecord() {
    LogWriter writer = openWriterWithClockShift(Duration.ZERO);
    scheduler.skipWallClockTime(LEAD);
    long futureMillis = readTimestampMillis(waitForResult(writer.appendRecord(PAYLOAD)));
    scheduler.skipWallClockTime(LEAD.negated());
    assertThat(futureMillis).isGreaterThan(LEAD.toMillis());
    return futureMillis;
  }

  private LogWriter openWriterWithClockShift(Duration shift) {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(2));
    SimulatedProcess process = startClient().getProcess();
    process.shiftWallClock(shift);
    client = connectClient(process);
    return waitForResult(client.openWriter("log"));
  }

  private void assertAppendHasCurrentTime(LogWriter writer) {
    long nowMillis = getTrueMillis();
    assertThat(readTimestampMillis(waitForResult(writer.appendRecord(PAYLOAD))) - nowMillis)
        .isBetween(-1_100L, 1_100L);
  }

  private long getTrueMillis() {
    return scheduler.getWallClockNanos() / 1_000_000;
  }

  private long readTimestampMillis(long sequence) {
    return waitForResult(client.openReader("log").readRecords(sequence, sequence + 1, 1000))
        .getFirst()
        .timestampMillis();
  }
}
