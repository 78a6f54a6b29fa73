package io.puffinwal.cli.log;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.StandardOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "read",
    description = {
      "Print committed records, one per line. Never fences.",
      "With --output json, each line has sequence, epoch, timestampMillis and payloadBase64."
    },
    footer = {
      "%nExamples:",
      "  puffin log read shard-17 --from 100 --to 200",
      "  puffin log read shard-17 --since 2027-01-08T09:30:00+01:00",
      "  puffin log read shard-17 --follow --encoding base64"
    })
final class ReadCommand extends SingleLogCommand implements ReadOnlyCommand {
  private static final Duration CREATION_POLL_INTERVAL = Duration.ofMillis(100);

  @Option(
      names = "--from",
      paramLabel = "N",
      converter = SequenceConverter.class,
      description = "The first sequence. Default: the truncation point.")
  private @Nullable Long requestedStartSequence;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Start at the first record at or after this time, such as 2027-01-08T08:30:00Z. Fails if that record may be truncated.")
  private @Nullable Instant startTime;

  @Option(
      names = "--to",
      paramLabel = "N",
      converter = SequenceConverter.class,
      description =
          "Stop before this sequence, or after the batch that it is inside. Default: the tail.")
  private long endSequence = Long.MAX_VALUE;

  @Option(
      names = {"-f", "--follow"},
      description = "Wait for new records, and for the log to be created.")
  private boolean follow;

  @Mixin private EncodingOptions encodingOptions;

  private long nextSequence;
  private boolean hasPrintedRecord;

  /** Only a follower causes enough traffic to justify the client's warning of a missing zone. */
  @Override
  PuffinClientBuilder createClientBuilder() {
    PuffinClientBuilder builder = super.createClientBuilder();
    return follow
        ? builder
        : builder.setZone(System.getenv().getOrDefault("PUFFIN_ZONE", "").strip());
  }

  @Override
  void runWithClient(PuffinClient client) throws IOException, InterruptedException {
    if (startTime != null && requestedStartSequence != null) {
      throw new CommandException(ExitCodes.USAGE, "--from and --since exclude each other");
    }
    nextSequence = requestedStartSequence == null ? 0 : requestedStartSequence;
    if (nextSequence > endSequence) {
      throw new CommandException(
          ExitCodes.USAGE, "--from %d exceeds --to %d".formatted(nextSequence, endSequence));
    }
    if (follow) {
      reportInitialOutage(client.openReader(name));
    }
    boolean hasReportedAbsence = false;
    do {
      try {
        if (startTime != null) {
          nextSequence = Math.min(endSequence, findSequence(client.openReader(name), startTime));
        }
        printRecords(client.openReader(name), StandardOutput.openStream());
        return;
      } catch (TruncatedException e) {
        if (requestedStartSequence != null || hasPrintedRecord) {
          throw e;
        }
        if (startTime != null) {
          throw new CommandException(
              "records since %s may have been truncated: log=%s startSequence=%d. Read the retained ones with --from %3$d."
                  .formatted(startTime, name, e.getStartSequence()));
        }
        nextSequence = e.getStartSequence();
      } catch (LogNotFoundException e) {
        if (!follow || hasPrintedRecord) {
          throw e;
        }
        if (!hasReportedAbsence) {
          System.err.println("Waiting for log '" + name + "' to be created.");
          hasReportedAbsence = true;
        }
        Thread.sleep(CREATION_POLL_INTERVAL);
      }
    } while (nextSequence < endSequence);
  }

  private long findSequence(LogReader reader, Instant time) throws InterruptedException {
    while (true) {
      try {
        return reader.findExactSequence(time).join();
      } catch (CompletionException e) {
        if (!follow || !(e.getCause() instanceof UnavailableException)) {
          throw e.getCause() instanceof PuffinException cause ? cause : e;
        }
        Thread.sleep(CREATION_POLL_INTERVAL);
      }
    }
  }

  /** A tail waits through an outage silently, which would hide a wrong endpoint. */
  private static void reportInitialOutage(LogReader reader) {
    var _ =
        reader
            .readRecords(0, 0, 1)
            .whenComplete(
                (_, failure) -> {
                  if (failure instanceof UnavailableException) {
                    System.err.println("Waiting for the cluster. " + failure.getMessage());
                  }
                });
  }

  private void printRecords(LogReader reader, OutputStream stdout)
      throws IOException, InterruptedException {
    try (var stream =
        new BlockingRecordStream(
            follow && nextSequence < endSequence
                ? reader.tailRecords(nextSequence)
                : reader.replayRecords(nextSequence, endSequence))) {
      do {
        List<LogRecord> records = stream.takeRecords();
        if (records.isEmpty()) {
          return;
        }
        for (LogRecord record : records) {
          // A tail can start before a time in the future.
          if (record.sequence() - record.batchIndex() < endSequence
              && (startTime == null || record.timestampMillis() >= startTime.toEpochMilli())) {
            encodingOptions.printRecord(name, record, clientOptions.isJson(), stdout);
          }
        }
        stdout.flush();
        nextSequence = records.getLast().sequence() + 1;
        hasPrintedRecord = true;
      } while (nextSequence < endSequence);
    }
  }
}
