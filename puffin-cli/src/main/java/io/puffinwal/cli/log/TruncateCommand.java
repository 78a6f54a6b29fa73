package io.puffinwal.cli.log;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.CommandException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "truncate",
    description = "Fence the writer and discard the records below a sequence.",
    footer = {"%nExample:", "  puffin log truncate shard-17 --below 1000 --yes"})
final class TruncateCommand extends TakeoverCommand {
  @Option(
      names = "--below",
      required = true,
      paramLabel = "N",
      converter = SequenceConverter.class,
      description = "The first sequence to keep; at most the log's end, and not inside a batch.")
  private long startSequence;

  @Override
  void runWithClient(PuffinClient client) {
    // Checked before the takeover, so that a mistyped value does not fence the writer.
    Optional<LogRange> range = queryRange(client);
    range.ifPresent(value -> requireWithinLog(value.endSequenceExclusive()));
    range.ifPresent(value -> requireBatchBoundary(client, value));
    try (LogWriter writer = confirmAndOpenWriter(client, () -> describeEffect(range))) {
      requireWithinLog(writer.getSettledEndSequence());
      waitForChange(writer.truncateLog(startSequence));
      RangeResult result = RangeResult.fromWriter(writer);
      clientOptions.printResult(result, result::formatTable);
    }
  }

  private void requireWithinLog(long endSequence) {
    if (startSequence > endSequence) {
      throw new CommandException(
          "--below %d exceeds the end of log '%s', %d; nothing was truncated"
              .formatted(startSequence, name, endSequence));
    }
  }

  /** If the record is unreadable, the writer decides: it needs no read in a log without batches. */
  private void requireBatchBoundary(PuffinClient client, LogRange range) {
    if (startSequence <= range.startSequenceInclusive()
        || startSequence == range.endSequenceExclusive()) {
      return;
    }
    List<LogRecord> page =
        client
            .openReader(name)
            .readRecords(startSequence, startSequence + 1, 1)
            .exceptionally(_ -> List.of())
            .join();
    if (!page.isEmpty() && page.getFirst().batchIndex() > 0) {
      throw new CommandException(
          "--below %d is inside a batch of log '%s'; nothing was truncated. Pass the batch's start, %d, or its end, %d"
              .formatted(
                  startSequence,
                  name,
                  startSequence - page.getFirst().batchIndex(),
                  startSequence + page.size()));
    }
  }

  private String describeEffect(Optional<LogRange> range) {
    return "permanently discards %s records below sequence %d"
        .formatted(
            range
                .map(
                    value ->
                        Long.toString(Math.max(0, startSequence - value.startSequenceInclusive())))
                .orElse("all"),
            startSequence);
  }
}
