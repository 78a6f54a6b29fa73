package io.puffinwal.cli.log;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --epoch} flag of the subcommands that take ownership. */
final class EpochOptions {
  @Option(
      names = "--epoch",
      paramLabel = "E",
      description = "The fencing token, above every earlier one. Default: the next epoch.")
  private @Nullable Long epoch;

  LogWriter openWriter(PuffinClient client, String name) {
    return (epoch == null ? client.openWriter(name) : client.openWriter(name, epoch)).join();
  }
}
