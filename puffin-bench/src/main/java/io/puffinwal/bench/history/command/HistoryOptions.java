package io.puffinwal.bench.history.command;

import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.record.LogSet;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The flags that all processes of one run share. */
final class HistoryOptions {
  @Option(
      names = "--run",
      required = true,
      paramLabel = "NAME",
      description =
          "A name that no earlier run has used. The run takes over, truncates and deletes the logs"
              + " verify/NAME/0, verify/NAME/1, and so on.")
  private String runName;

  @Option(
      names = "--history",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Each process creates its own history file in this directory.")
  private Path historyDirectory;

  @Option(
      names = "--logs",
      defaultValue = "256",
      paramLabel = "COUNT",
      description = "Number of logs, the same for all processes. Default: ${DEFAULT-VALUE}.")
  private int logCount;

  @Option(
      names = "--no-consumers",
      description =
          "Run without consumers, which need the consume right. The same for all processes.")
  private boolean omitsConsumers;

  HistoryWriter createHistory() throws IOException {
    checkPositive("--logs", logCount);
    return new HistoryWriter(historyDirectory);
  }

  LogSet createLogSet(PuffinClient client, HistoryWriter history, Duration timeout) {
    return new LogSet(
        client, history, timeout, LogSet.createPrefix(runName), logCount, !omitsConsumers);
  }

  static void checkPositive(String flag, int value) {
    if (value < 1) {
      throw new CommandException(
          ExitCodes.USAGE, "%s must be at least 1: value=%d".formatted(flag, value));
    }
  }
}
