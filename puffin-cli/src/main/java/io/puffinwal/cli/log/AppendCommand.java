package io.puffinwal.cli.log;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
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

  @Override
  PuffinClientBuilder createClientBuilder() {
    return super.createClientBuilder().setMaxInFlightAppendsPerLog(maxInFlightCount);
  }

  @Override
  void runWithClient(PuffinClient client) throws IOException, InterruptedException {
    try (LogWriter writer = epochOptions.openWriter(client, name)) {
      new LineAppender(writer, encodingOptions.getEncoding(), clientOptions.getTimeout())
          .appendLines(System.in, StandardOutput.openStream());
    }
  }
}
