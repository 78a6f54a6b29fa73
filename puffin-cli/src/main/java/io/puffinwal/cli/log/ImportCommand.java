package io.puffinwal.cli.log;

import io.puffinwal.cli.log.ExportFile.Range;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.protocol.metadatalog.Reservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Create the logs of a 'node export' file, with their sequences and timestamps.",
      "Stops at an existing log that is not a prefix of the export. Repeating it continues an interrupted import."
    },
    footer = {"%nExample:", "  puffin log import records.jsonl"})
final class ImportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The output of 'node export'.")
  private Path path;

  @Mixin private ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(path)) {
      throw new CommandException(
          "%s is not a regular file. The import reads its input twice, so it cannot use a pipe."
              .formatted(path));
    }
    Map<String, Range> ranges = ExportFile.readRanges(path);
    Map<String, Long> firstSequences = new HashMap<>();
    ranges.forEach((name, range) -> firstSequences.put(name, range.start()));
    Map<String, Long> lastEpochs = new HashMap<>();
    ranges.forEach((name, range) -> lastEpochs.put(name, range.lastEpoch()));
    try (PuffinClient client =
            clientOptions
                .createClientBuilder()
                .setFirstSequences(firstSequences)
                .setLastSourceEpochs(lastEpochs)
                .build();
        ExportFile file = new ExportFile(path)) {
      for (Map.Entry<String, Range> log : ranges.entrySet()) {
        importLog(client, log.getKey(), log.getValue(), file);
      }
    }
    long recordCount =
        ranges.values().stream().mapToLong(range -> range.end() - range.start()).sum();
    long logCount = ranges.values().stream().filter(range -> !range.isDeleted()).count();
    clientOptions.printResult(
        new TreeMap<>(Map.of("logCount", logCount, "recordCount", recordCount)),
        () -> "Imported %d logs with %d records.".formatted(logCount, recordCount));
    return ExitCodes.SUCCESS;
  }

  private void importLog(PuffinClient client, String name, Range range, ExportFile file)
      throws IOException {
    Long existingEnd = verifyExistingRecords(client.openReader(name), range, file);
    if (range.isDeleted()) {
      importDeletion(client, name, range, existingEnd != null);
      return;
    }
    // A finished log is not opened again, because an open can consume the next fencing token.
    if (existingEnd == null
        || existingEnd < range.end()
        || !isReserved(client, name, range, getCurrentEpoch(client, name))) {
      importRecords(client, name, range, file, existingEnd);
    }
  }

  private static long getCurrentEpoch(PuffinClient client, String name) {
    return client.describeLog(name).join().segments().getLast().epoch();
  }

  /**
   * Returns true if the log has a reservation for the last epoch of {@code range} or a later one.
   * Only a reservation expires the log's {@code currentEpoch}.
   */
  private static boolean isReserved(
      PuffinClient client, String name, Range range, long currentEpoch) {
    long epoch = Math.max(currentEpoch, Reservation.encodeSourceEpoch(range.lastEpoch()) - 1);
    return client
        .resolveAppend(name, epoch, range.end())
        .handle(
            (_, failure) ->
                (failure instanceof CompletionException ? failure.getCause() : failure)
                    instanceof OutcomeExpiredException)
        .join();
  }

  private void importRecords(
      PuffinClient client, String name, Range range, ExportFile file, @Nullable Long existingEnd)
      throws IOException {
    long sequence = existingEnd == null ? range.start() : existingEnd;
    try (LogWriter writer = client.openWriter(name).join()) {
      if (writer.getSettledEndSequence() != sequence) {
        if (existingEnd == null && isEmpty(client, writer)) {
          writer.deleteLog().join();
        }
        throw new CommandException(
            "log=%s continues at sequence=%d, but expectedSequence=%d. It was deleted earlier, or an append was pending; in that case repeat the import."
                .formatted(name, writer.getSettledEndSequence(), sequence));
      }
      for (; sequence < range.end(); sequence++) {
        LogRecord record = file.readRecord();
        waitForCluster(writer, writer.waitForCapacity(record.payload().length));
        try {
          var _ = writer.importRecord(record.payload(), record.timestampMillis());
        } catch (IllegalStateException e) {
          throw new CommandException(
              "the export has timestamps, which need feature level 4. Run 'cluster raise-level', then repeat the import.");
        }
      }
      waitForCluster(writer, writer.waitForCommit());
    }
  }

  /** Creates the log at its end sequence and deletes it, so that a later open continues there. */
  private static void importDeletion(
      PuffinClient client, String name, Range range, boolean exists) {
    long endSequence = range.end();
    if (!exists && isReserved(client, name, range, range.lastEpoch())) {
      return;
    }
    try (LogWriter writer = client.openWriter(name).join()) {
      long settledEnd = writer.getSettledEndSequence();
      // The open may have settled records that were pending during the verification.
      if (settledEnd == endSequence || isEmpty(client, writer)) {
        writer.deleteLog().join();
      }
      if (settledEnd != endSequence) {
        throw new CommandException(
            "log=%s continues at sequence=%d, but the export deletes it at expectedSequence=%d. This cluster has used the name before; remove its line from the file."
                .formatted(name, settledEnd, endSequence));
      }
    }
  }

  private static boolean isEmpty(PuffinClient client, LogWriter writer) {
    return writer.getSettledEndSequence()
        == client.openReader(writer.getName()).getRange().join().startSequenceInclusive();
  }

  private void waitForCluster(LogWriter writer, CompletableFuture<Void> future) {
    try {
      future.orTimeout(clientOptions.getTimeout().toNanos(), TimeUnit.NANOSECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TimeoutException
          ? new CommandException(
              "no append committed within --timeout. %s Then repeat the import."
                  .formatted(
                      writer
                          .getStorageFullCause()
                          .map(Throwable::getMessage)
                          .orElse("Check 'cluster health'.")))
          : e;
    }
  }

  /**
   * Returns the log's end after consuming its records from {@code file}, or null if it is absent.
   */
  private static @Nullable Long verifyExistingRecords(
      LogReader reader, Range range, ExportFile file) throws IOException {
    LogRange existing;
    try {
      existing = reader.getRange().join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof LogNotFoundException) {
        return null;
      }
      throw e;
    }
    long end = existing.endSequenceExclusive();
    boolean isPrefix = existing.startSequenceInclusive() == range.start() && end <= range.end();
    if (isPrefix) {
      try (RecordIterator records = reader.iterateRecords(range.start(), end)) {
        while (isPrefix && records.hasNext()) {
          LogRecord stored = records.next();
          LogRecord exported = file.readRecord();
          isPrefix =
              Arrays.equals(stored.payload(), exported.payload())
                  && stored.timestampMillis() == exported.timestampMillis();
        }
      }
    }
    if (!isPrefix) {
      throw new CommandException(
          "log=%s exists with other records than the export. It and the logs after it were not changed."
              .formatted(reader.getName()));
    }
    return end;
  }
}
