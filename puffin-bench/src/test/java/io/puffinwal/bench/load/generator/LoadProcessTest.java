package io.puffinwal.bench.load.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.load.driver.InMemoryDriver;
import io.puffinwal.bench.load.driver.InMemoryDriver.Fault;
import io.puffinwal.bench.load.result.MergedResults;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.result.Summary;
import io.puffinwal.bench.load.result.SummaryCalculator;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.WorkloadFile;
import io.puffinwal.bench.load.workload.WorkloadValidator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@Tag("slow")
class LoadProcessTest {
  @TempDir Path parentDirectory;

  private InMemoryDriver driver;

  @Test
  void verifiesEveryRecordAndDeletesTheLogs() throws Exception {
    Summary summary =
        runWorkload(Fault.NONE, 1, "tailing.logFraction=1", "truncation.logFraction=0");

    long appendCount = driver.getAppendAttemptCount();
    assertThat(appendCount).isBetween(1_800L, 2_200L);
    assertThat(summary.latencyMs().count()).isEqualTo(appendCount);
    assertThat(summary.totals())
        .containsEntry("checked_records", appendCount)
        .containsEntry("delivered_records", appendCount);
    assertThat(summary.isVerified()).isTrue();
    assertThat(summary.failedCount()).isZero();
    assertThat(summary.unfinishedProcessCount()).isZero();
    assertThat(driver.getLogCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER_RECORD          | truncation.logFraction=0 | were never appended there
          SKIP_RECORD           | truncation.logFraction=0 | read sequence 2, expected 1
          LOSE_TAIL_ON_CLOSE    | truncation.logFraction=0 | end sequence is
          LOSE_TAIL_ON_TAKEOVER | takeovers.rate=10        | was committed in epoch 1
          """)
  void reportsWrongAnswerAsViolation(Fault fault, String override, String expectedMessage)
      throws Exception {
    Summary summary = runWorkload(fault, 2, override);

    assertThat(summary.violationCount()).isPositive();
    assertThat(summary.violations()).anyMatch(message -> message.contains(expectedMessage));
  }

  @Test
  void reportsExcessiveTruncation() throws Exception {
    // A generator that is descheduled for the whole run truncates nothing.
    Summary summary;
    do {
      summary =
          runWorkload(Fault.TRUNCATE_TOO_FAR, 1, "truncation={interval: 100ms, retention: 0s}");
    } while (summary.totals().getOrDefault("truncations", 0L) == 0);

    assertThat(summary.violations())
        .anyMatch(message -> message.contains("above the truncation point"));
  }

  @Test
  void tailingReaderDetectsAlteredRecordWithoutFinalCheck() throws Exception {
    Summary summary =
        runWorkload(Fault.ALTER_RECORD, 1, "tailing.logFraction=1", "finalCheck.logFraction=0");

    assertThat(summary.violationCount()).isEqualTo(20);
  }

  @Test
  void failsVerificationIfLogsCannotBeRead() throws Exception {
    Summary summary = runWorkload(Fault.FAIL_READS, 1);

    assertThat(summary.unverifiedLogCount()).isEqualTo(20);
    assertThat(summary.isVerified()).isFalse();
  }

  @Test
  void countsRefusedRecordAsInfiniteLatency() throws Exception {
    Summary summary = runWorkload(Fault.REFUSE_APPENDS, 1);

    assertThat(summary.failedCount()).isEqualTo(driver.getAppendAttemptCount() / 10);
    assertThat(summary.latencyMs().p50()).isFinite();
    assertThat(summary.worstWindowP99Ms()).isInfinite();
    assertThat(summary.isVerified()).isTrue();
  }

  @Test
  void measuresFencedRecordUntilItsFailure() throws Exception {
    Summary summary =
        runWorkload(Fault.STALL_UNTIL_FENCED, 2, "massTakeovers=[{at: 500ms, logFraction: 1}]");

    assertThat(summary.fencedCount()).isPositive();
    assertThat(summary.failedCount()).isZero();
    assertThat(summary.latencyMs().max()).isFinite();
    assertThat(summary.latencyMs().count())
        .isEqualTo(summary.totals().getOrDefault("acked_records", 0L) + summary.fencedCount());
  }

  @Test
  void closedLoopContinuesAfterRefusal() throws Exception {
    // A generator that is descheduled for the whole run does not reach the first refusal.
    Summary summary;
    do {
      summary =
          runWorkload(Fault.REFUSE_APPENDS, 1, "logs=1", "closedLoop=true", "maxInFlightPerLog=1");
    } while (driver.getAppendAttemptCount() < 10);

    assertThat(summary.failures()).anyMatch(message -> message.contains("injected refusal"));
    assertThat(driver.getAppendAttemptCount()).isGreaterThan(10);
  }

  @Test
  void keepsSchedulingWhileTheServiceStalls() throws Exception {
    Summary summary =
        runWorkload(
            Fault.STALL_APPENDS, 1, "maxInFlightPerLog=2", "shedTimeout=200ms", "drainTimeout=1s");

    assertThat(driver.getAppendAttemptCount()).isEqualTo(20 * 2);
    assertThat(summary.failedCount())
        .isBetween(1_800L, 2_200L)
        .isEqualTo(summary.latencyMs().count());
    assertThat(summary.totals().get("shed_records")).isPositive();
    assertThat(summary.latencyMs().p50()).isInfinite();
  }

  @Test
  void reopensWriterThatFailedWithoutPlannedTakeover() throws Exception {
    Summary summary = runWorkload(Fault.FAIL_FIRST_WRITER, 1);

    assertThat(summary.failedCount()).isPositive().isEqualTo(summary.totals().get("error_records"));
    assertThat(summary.totals().get("acked_records") + summary.failedCount())
        .isEqualTo(summary.latencyMs().count());
    assertThat(summary.isVerified()).isTrue();
  }

  @Test
  void reopensFailedWriterWhoseLastOutcomeIsACommit() throws Exception {
    Summary summary = runWorkload(Fault.COMMIT_AFTER_REJECTION, 1);

    assertThat(summary.failedCount()).isPositive().isEqualTo(summary.totals().get("error_records"));
    assertThat(summary.isVerified()).isTrue();
  }

  @Test
  void survivorsTakeOverAndReplayTheLogsOfLostZone() throws Exception {
    Summary summary =
        runWorkload(
            Fault.NONE,
            3,
            "logs=21",
            "massTakeovers=[{at: 500ms, lostZoneIndex: 1, ambiguousRecords: 64}]");

    assertThat(summary.massTakeovers())
        .singleElement()
        .satisfies(
            takeover -> {
              assertThat(takeover.writableMs().count()).isEqualTo(7);
              assertThat(takeover.firstAppendMs().max()).isFinite();
            });
    assertThat(summary.replayMs().count()).isEqualTo(7);
    assertThat(summary.totals().get("ambiguous_records")).isPositive();
    assertThat(summary.movedLatencyMs().count()).isPositive();
    assertThat(summary.unmovedLatencyMs().max()).isFinite();
    assertThat(summary.failedCount()).isZero();
    assertThat(summary.isVerified()).isTrue();
    assertThat(driver.getLogCount()).isZero();
  }

  @Test
  void deployMovesEveryLogAndContinuesItsTail() throws Exception {
    Summary summary =
        runWorkload(
            Fault.NONE,
            4,
            "tailing.logFraction=1",
            "deploy={at: 0s, duration: 1s, killedFraction: 0.5}");

    assertThat(summary.takeoverFirstAppendMs().count()).isEqualTo(20);
    assertThat(summary.replayMs().count()).isEqualTo(20);
    assertThat(summary.totals().get("delivered_records")).isPositive();
    assertThat(summary.failedCount()).isZero();
    assertThat(summary.isVerified()).isTrue();
    assertThat(driver.getLogCount()).isZero();
  }

  @Test
  void plannedDeployVerifiesTheRecordsOfEveryStandby() throws Exception {
    Summary summary =
        runWorkload(
            Fault.NONE,
            4,
            "deploy={at: 300ms, duration: 600ms, killedFraction: 0.5, spread: 200ms, standbyLead: 300ms}");

    assertThat(summary.takeoverFirstAppendMs().count()).isEqualTo(20);
    assertThat(summary.replayMs()).isNull();
    assertThat(summary.totals().get("replayed_records")).isPositive();
    assertThat(summary.failedCount()).isZero();
    assertThat(summary.isVerified()).isTrue();
  }

  @Test
  void reportsBulkRecordsSeparately() throws Exception {
    Summary summary =
        runWorkload(
            Fault.NONE,
            1,
            "recordSizes=[{min: 100B, max: 100B, weight: 1}]",
            "bulk={logs: 2, rate: 100, recordSize: 64KiB}");

    assertThat(summary.latencyMs().count()).isBetween(1_800L, 2_200L);
    assertThat(summary.bulkLatencyMs().count()).isBetween(60L, 140L);
    assertThat(summary.totals())
        .containsEntry(
            "checked_bytes",
            summary.latencyMs().count() * 100 + summary.bulkLatencyMs().count() * 65_536);
    assertThat(summary.isVerified()).isTrue();
  }

  @Test
  void timesIdleTakeoverThroughItsFirstAppend() throws Exception {
    Summary summary = runWorkload(Fault.NONE, 1, "rate=0", "takeovers={rate: 10, replay: none}");

    assertThat(summary.takeoverFirstAppendMs().count()).isEqualTo(10);
    assertThat(summary.totals()).containsEntry("checked_records", 10L);
    assertThat(summary.isVerified()).isTrue();
  }

  /** Runs 2,000 records/s on 20 logs for 1 s, with a thread standing for each process. */
  private Summary runWorkload(Fault fault, int processCount, String... overrides) throws Exception {
    Path directory = Files.createTempDirectory(parentDirectory, "results");
    var workload = new Workload();
    workload.shedTimeout = Duration.ofMinutes(2);
    workload.logs = 20;
    workload.rate = 2_000;
    workload.duration = Duration.ofSeconds(1);
    workload.warmUp = Duration.ZERO;
    for (String override : overrides) {
      String[] keyAndValue = override.split("=", 2);
      workload = WorkloadFile.overrideKey(workload, keyAndValue[0], keyAndValue[1]);
    }
    WorkloadValidator.validateWorkload(workload);
    driver = new InMemoryDriver(fault);
    var run =
        new ResultLine.RunDescription(
            "test", "memory", processCount, 0, 1, WorkloadFile.describeWorkload(workload));
    List<LoadProcess> processes = new ArrayList<>();
    List<ResultWriter> writers = new ArrayList<>();
    for (int index = 0; index < processCount; index++) {
      writers.add(new ResultWriter(directory, new ResultLine.Header(run, index)));
      var settings = new LoadProcess.Settings("test", index, 2, null, false);
      processes.add(
          new LoadProcess(
              new RunPlan(workload, processCount), settings, driver, writers.getLast(), _ -> {}));
      processes.getLast().openLogs();
    }
    Instant startTime = Instant.now().plusMillis(100);
    List<Callable<Void>> tasks =
        processes.stream()
            .<Callable<Void>>map(
                process ->
                    () -> {
                      process.runLoad(startTime);
                      return null;
                    })
            .toList();
    try (var executor = Executors.newCachedThreadPool()) {
      for (Future<Void> result : executor.invokeAll(tasks)) {
        result.get();
      }
    }
    for (ResultWriter writer : writers) {
      writer.close();
    }
    var results = new MergedResults();
    results.readNewLines(List.of(directory));
    return SummaryCalculator.calculateSummary(results);
  }
}
