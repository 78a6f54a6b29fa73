package io.puffinwal.cli.backup;

import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.cli.log.EncodingOptions;
import io.puffinwal.cli.log.SequenceConverter;
import io.puffinwal.client.LogRecord;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.StandardOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Iterator;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "read",
    description = {
      "Print a log's records from a backup, like 'log read'. Needs no cluster.",
      "It includes the records that the cluster has truncated or deleted."
    },
    footer = {
      "%nExamples:",
      "  puffin backup read ledger/17 --store s3://bucket/ledger --from 100 --to 200",
      "  puffin backup read ledger/17 --store s3://bucket/ledger --since 2027-01-08T08:30:00Z"
    })
final class ReadCommand implements Callable<Integer>, ReadOnlyCommand {
  @Parameters(paramLabel = "NAME", description = "The log's name.")
  private String name;

  @Option(
      names = "--from",
      paramLabel = "N",
      converter = SequenceConverter.class,
      description = "The first sequence. Default: the first in the store.")
  private @Nullable Long requestedStartSequence;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Start at the first record at or after this time.")
  private @Nullable Instant startTime;

  @Option(
      names = "--to",
      paramLabel = "N",
      converter = SequenceConverter.class,
      description =
          "Stop before this sequence, or after the batch that it is inside. Default: the end.")
  private long endSequence = Long.MAX_VALUE;

  @Mixin private EncodingOptions encodingOptions;
  @Mixin private StoreOptions storeOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    if (startTime != null && requestedStartSequence != null) {
      throw new CommandException(ExitCodes.USAGE, "--from and --since exclude each other");
    }
    if (requestedStartSequence != null && requestedStartSequence > endSequence) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--from %d exceeds --to %d".formatted(requestedStartSequence, endSequence));
    }
    OutputStream stdout = StandardOutput.openStream();
    try (ObjectStore store = storeOptions.openStore()) {
      var backup = storeOptions.openBackup(store);
      long startSequence =
          requestedStartSequence != null
              ? requestedStartSequence
              : startTime == null
                  ? backup.findFirstSequence(name)
                  : backup.findSequence(name, startTime);
      Iterator<LogRecord> records = backup.iterateRecords(name, startSequence);
      boolean isEnded = startSequence >= endSequence;
      while (!isEnded && records.hasNext()) {
        LogRecord record = records.next();
        encodingOptions.printRecord(name, record, outputOptions.isJson(), stdout);
        isEnded = record.endsBatch() && record.sequence() + 1 >= endSequence;
      }
    } finally {
      stdout.flush();
    }
    return ExitCodes.SUCCESS;
  }
}
