package io.puffinwal.cli.log;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.StandardOutput;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "append",
    description = {
      "Take ownership of a log and append each line of stdin.",
      "Creates the log if needed, and fences its current writer. Prints each record's sequence"
          + " once it is committed. Exits with 3 if an append has no outcome within --timeout."
    },
    footer = {
      "%nExamples:",
      "  printf 'first\\nsecond\\n' | puffin log append shard-17",
      "  printf 'debit 10\\ncredit 10\\n' | puffin log append shard-17 --batch-size 2",
      "  base64 -w0 image.png | puffin log append images --encoding base64"
    })
final class AppendCommand extends SingleLogCommand {
  @Mixin private EpochOptions epochOptions;
  @Mixin private EncodingOptions encodingOptions;

  @Option(
      names = "--max-in-flight",
      paramLabel = "COUNT",
      defaultValue = "1024",
      description = "Appends that may be sent but uncommitted. Default: ${DEFAULT-VALUE}.")
  private int maxInFlightCount;

  @Option(
      names = "--batch-size",
      paramLabel = "COUNT",
      defaultValue = "1",
      description =
          "Appends every COUNT lines as one atomic batch, of at most 1000 records and 2 MiB. Default: ${DEFAULT-VALUE}.")
  private int batchSize;

  @Override
  PuffinClientBuilder createClientBuilder() {
    if (batchSize < 1 || batchSize > LogWriter.MAX_BATCH_RECORD_COUNT) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--batch-size must be from 1 to %d: value=%d"
              .formatted(LogWriter.MAX_BATCH_RECORD_COUNT, batchSize));
    }
    return super.createClientBuilder().setMaxInFlightAppendsPerLog(maxInFlightCount);
  }

  @Override
  void runWithClient(PuffinClient client) throws IOException, InterruptedException {
    try (LogWriter writer = epochOptions.openWriter(client, name)) {
      new LineAppender(writer, encodingOptions.getEncoding(), batchSize, clientOptions.getTimeout())
          .appendLines(System.in, StandardOutput.openStream());
    }
  }
}
