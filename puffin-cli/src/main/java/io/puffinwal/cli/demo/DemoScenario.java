package io.puffinwal.cli.demo;

import static io.puffinwal.cli.demo.DemoWorkload.LOG_COUNT;
import static io.puffinwal.cli.demo.DemoWorkload.RECORDS_PER_SECOND;

import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.log.BlockingRecordStream;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The steps of the demo. A failed check throws {@link CommandException}. Single use. */
final class DemoScenario {
  /** The epoch of the killed writer, which created the logs. */
  private static final long FIRST_EPOCH = 1;

  private static final int SUCCESSOR_RECORDS_PER_LOG = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final LocalCluster cluster;
  private final long startNanos = System.nanoTime();

  DemoScenario(LocalCluster cluster) {
    this.cluster = cluster;
  }

  DemoSummary runScenario() throws IOException, InterruptedException {
    printStep("Starting zones a, b and c, each with a storage node and a ZooKeeper server");
    cluster.start();
    try (PuffinClient client = cluster.createClientBuilder().setOperationTimeout(TIMEOUT).build()) {
      long[] acknowledgedEnds = runWriterUntilKilled();

      printStep("Taking over every log: fencing the old epoch and settling its in-flight appends");
      long takeoverStartMillis = getElapsedMillis();
      List<LogWriter> writers = DemoWorkload.openWriters(client);
      long takeoverMillis = getElapsedMillis() - takeoverStartMillis;
      verifySettledTails(client, writers, acknowledgedEnds);

      printStep("Appending as the new owner, then replaying and verifying every record");
      DemoWorkload.runForEachLog(logIndex -> appendRecords(writers.get(logIndex), logIndex));
      long verifiedCount = verifyRecords(client, writers);

      printStep("Restarting zone c, and waiting until it has copied what it missed");
      long repairStartMillis = getElapsedMillis();
      cluster.start();
      cluster.waitUntilHealthy(TIMEOUT);
      long repairMillis = getElapsedMillis() - repairStartMillis;

      printStep("Killing zone a; verifying every record again, and truncating");
      killZone(0);
      verifyRecords(client, writers);
      DemoWorkload.runForEachLog(
          logIndex ->
              writers.get(logIndex).truncateLog(writers.get(logIndex).getSettledEndSequence()));

      long acknowledgedCount = Arrays.stream(acknowledgedEnds).sum();
      long settledCount = writers.stream().mapToLong(LogWriter::getSettledEndSequence).sum();
      return new DemoSummary(
          LOG_COUNT,
          acknowledgedCount,
          settledCount - acknowledgedCount,
          takeoverMillis,
          verifiedCount,
          repairMillis,
          writers.stream().mapToLong(LogWriter::getStartSequence).sum());
    }
  }

  private long[] runWriterUntilKilled() throws IOException {
    printStep(
        "Appending %,d records/s of 1 KB to %d logs from a writer process"
            .formatted(RECORDS_PER_SECOND, LOG_COUNT));
    try (var writer = new WriterProcess(cluster.getEndpoints())) {
      writer.waitForAcknowledgements(2L * RECORDS_PER_SECOND);
      printStep("Killing zone c with SIGKILL; appends continue on zones a and b");
      killZone(2);
      writer.waitForAcknowledgements(2L * RECORDS_PER_SECOND);
      printStep("Killing the writer with SIGKILL, with appends in flight");
      return writer.killWriter();
    }
  }

  private void killZone(int zoneIndex) {
    cluster.getNodes().get(zoneIndex).process().kill();
    cluster.getZooKeepers().get(zoneIndex).kill();
  }

  /** Checks P1, and that resolving an append agrees with the settled tail on both of its sides. */
  private static void verifySettledTails(
      PuffinClient client, List<LogWriter> writers, long[] acknowledgedEnds) {
    for (int logIndex = 0; logIndex < LOG_COUNT; logIndex++) {
      LogWriter writer = writers.get(logIndex);
      long settledEnd = writer.getSettledEndSequence();
      requireCondition(
          settledEnd >= acknowledgedEnds[logIndex],
          writer,
          settledEnd,
          "an acknowledged record is lost");
      for (long sequence = Math.max(0, settledEnd - 1); sequence <= settledEnd; sequence++) {
        AppendOutcome outcome =
            client.resolveAppend(writer.getName(), FIRST_EPOCH, sequence).join();
        requireCondition(
            (outcome == AppendOutcome.COMMITTED) == (sequence < settledEnd),
            writer,
            sequence,
            "its outcome contradicts the settled tail");
      }
    }
  }

  private static CompletableFuture<Void> appendRecords(LogWriter writer, int logIndex) {
    for (int offset = 0; offset < SUCCESSOR_RECORDS_PER_LOG; offset++) {
      long sequence = writer.getSettledEndSequence() + offset;
      var _ =
          writer.appendRecord(DemoWorkload.createPayload(logIndex, writer.getEpoch(), sequence));
    }
    return writer.waitForCommit().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private static long verifyRecords(PuffinClient client, List<LogWriter> writers)
      throws InterruptedException {
    long verifiedCount = 0;
    for (int logIndex = 0; logIndex < LOG_COUNT; logIndex++) {
      verifiedCount += verifyLog(client, writers.get(logIndex), logIndex);
    }
    return verifiedCount;
  }

  private static long verifyLog(PuffinClient client, LogWriter writer, int logIndex)
      throws InterruptedException {
    long sequence = 0;
    try (var stream =
        new BlockingRecordStream(
            client.openReader(writer.getName()).replayRecords(0, Long.MAX_VALUE))) {
      for (List<LogRecord> records = stream.takeRecords();
          !records.isEmpty();
          records = stream.takeRecords()) {
        for (LogRecord record : records) {
          long epoch = sequence < writer.getSettledEndSequence() ? FIRST_EPOCH : writer.getEpoch();
          var expected =
              new LogRecord(sequence, epoch, DemoWorkload.createPayload(logIndex, epoch, sequence));
          requireCondition(record.equals(expected), writer, sequence, "the record differs");
          sequence++;
        }
      }
    }
    requireCondition(
        sequence == writer.getSettledEndSequence() + SUCCESSOR_RECORDS_PER_LOG,
        writer,
        sequence,
        "the log has a wrong end");
    return sequence;
  }

  private static void requireCondition(
      boolean condition, LogWriter writer, long sequence, String violation) {
    if (!condition) {
      throw new CommandException(
          "verification failed: log=%s sequence=%d: %s"
              .formatted(writer.getName(), sequence, violation));
    }
  }

  private void printStep(String description) {
    System.err.printf("[%5.1f s] %s%n", getElapsedMillis() / 1000.0, description);
  }

  private long getElapsedMillis() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }
}
