package io.puffinwal.bench.load.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.puffinwal.bench.load.result.ResultLine.LogCount;
import io.puffinwal.bench.load.result.ResultLine.LogCounts;
import io.puffinwal.bench.load.result.ResultLine.Ownership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergedResultsTest {
  private static final long NANOS_PER_MILLISECOND = 1_000_000;
  private static final long NONE = Long.MAX_VALUE;

  @TempDir Path directory;

  @Test
  void worstWindowExposesStallThatOverallP99Hides() throws IOException {
    try (ResultWriter first = createWriter("run", 0);
        ResultWriter second = createWriter("run", 1)) {
      for (int time = 0; time < 60; time++) {
        recordAppends(first, Latency.UNMOVED_APPEND, time, 1, 100);
      }
      recordAppends(second, Latency.UNMOVED_APPEND, 42, 300, 20);
      recordAppends(second, Latency.MOVED_APPEND, 5, 900, 20);
      recordAppends(second, Latency.UNMOVED_APPEND, -1, 700, 100);
    }

    Summary summary = summarizeDirectory();

    assertThat(summary.latencyMs().p99()).isCloseTo(1, withinPercentage(1));
    assertThat(summary.worstWindowP99Ms()).isCloseTo(300, withinPercentage(1));
    assertThat(summary.worstWindowStartSecond()).isEqualTo(33);
    assertThat(summary.warmUpLatencyMs().p50()).isCloseTo(700, withinPercentage(1));
    assertThat(summary.ackedRecordsPerSecond()).isEqualTo(100);
    assertThat(summary.minAckedRecordsPerSecond()).isEqualTo(100);
    assertThat(summary.maxAckedRecordsPerSecond()).isEqualTo(120);
  }

  @Test
  void addsCountsOfMovedLogBeforeCalculatingFairness() throws IOException {
    try (ResultWriter first = createWriter("run", 0);
        ResultWriter second = createWriter("run", 1)) {
      first.addLine(new LogCounts(List.of(new LogCount(0, 50, 50), new LogCount(1, 100, 50))));
      second.addLine(new LogCounts(List.of(new LogCount(0, 50, 0))));
    }

    assertThat(summarizeDirectory().fairness()).isEqualTo(new Fairness(1, 1, 1, 1, 1, 2));
  }

  @Test
  void describesEachKindOfFailure() throws IOException {
    try (ResultWriter writer = createWriter("run", 1)) {
      for (int index = 0; index < 30; index++) {
        writer.reportFailure(Counter.OPERATION_FAILURES, 0, "open", "a", new IOException("x"));
      }
      var wrapped = new CompletionException(new IllegalStateException("y"));
      writer.reportFailure(Counter.OPERATION_FAILURES, 7_000_000_000L, "snapshot", "b", wrapped);
    }

    Summary summary = summarizeDirectory();

    assertThat(summary.operationFailureCount()).isEqualTo(31);
    assertThat(summary.failures())
        .containsExactly(
            "20 like: open of a failed in process 1 at second 0: java.io.IOException: x",
            "snapshot of b failed in process 1 at second 7: java.lang.IllegalStateException: y");
  }

  @Test
  void keepsCompleteLinesOfKilledProcess() throws IOException {
    try (ResultWriter writer = createWriter("run", 0)) {
      recordAppends(writer, Latency.UNMOVED_APPEND, 0, 1, 100);
    }
    Files.writeString(
        ResultWriter.getFile(directory, 0), "{\"type\":\"Sec", StandardOpenOption.APPEND);

    Summary summary = summarizeDirectory();

    assertThat(summary.latencyMs().count()).isEqualTo(100);
    assertThat(summary.unfinishedProcessCount()).isEqualTo(2);
  }

  @Test
  void findsLostAndResurrectedRecordsAcrossProcesses() throws IOException {
    try (ResultWriter oldOwner = createWriter("run", 0);
        ResultWriter newOwner = createWriter("run", 1)) {
      for (int logIndex = 0; logIndex < 3; logIndex++) {
        oldOwner.addLine(new Ownership(logIndex, 1, 0, 10, 12));
      }
      newOwner.addLine(new Ownership(0, 2, 9, 9, NONE));
      newOwner.addLine(new Ownership(1, 2, 12, 12, NONE));
      newOwner.addLine(new Ownership(2, 2, 13, 13, NONE));
    }

    assertThat(summarizeDirectory().violations())
        .containsExactly(
            "log 0: epoch 2 recovered end sequence 9, but sequence 9 was committed in epoch 1",
            "log 2: epoch 2 recovered end sequence 13, but sequence 12 was rejected in epoch 1");
  }

  @Test
  void refusesFilesOfDifferentRuns() throws IOException {
    createWriter("first", 0).close();
    createWriter("second", 1).close();

    assertThatThrownBy(this::summarizeDirectory).hasMessageContaining("merge one run at a time");
  }

  private ResultWriter createWriter(String runId, int processIndex) throws IOException {
    var run =
        new ResultLine.RunDescription(
            runId, "test", 2, 1, 60, JsonNodeFactory.instance.objectNode());
    return new ResultWriter(directory, new ResultLine.Header(run, processIndex));
  }

  private static void recordAppends(
      ResultWriter writer, Latency latency, int second, int latencyMillis, int count) {
    long scheduledNanos = second * 1000L * NANOS_PER_MILLISECOND;
    for (int index = 0; index < count; index++) {
      writer
          .getThreadBuffer()
          .recordAcknowledgement(
              latency,
              scheduledNanos,
              scheduledNanos + latencyMillis * NANOS_PER_MILLISECOND,
              1024);
    }
  }

  private Summary summarizeDirectory() throws IOException {
    var results = new MergedResults();
    results.readNewLines(List.of(directory));
    return SummaryCalculator.calculateSummary(results);
  }
}
