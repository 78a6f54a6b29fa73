package io.puffinwal.bench.history.command;

import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.record.FinalReader;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code verify final-read} subcommand. */
@Command(
    name = "final-read",
    description = {
      "Fence and read every log of a run, drain its consumers, and add the result to its history.",
      "Run it once, after all recorders have stopped and the faults have ended."
    },
    footer = {"%nExample:", "  puffin verify final-read --run first --history history"})
public final class FinalReadCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Mixin private HistoryOptions runOptions;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (HistoryWriter history = runOptions.createHistory();
        PuffinClient client = clientOptions.createClientBuilder().build()) {
      int failedCount =
          FinalReader.readAllLogs(
              runOptions.createLogSet(client, history, clientOptions.getTimeout()));
      if (failedCount > 0) {
        throw new CommandException(
            "%d logs or consumers could not be read. Run 'puffin cluster health', then repeat this command."
                .formatted(failedCount));
      }
    }
    return ExitCodes.SUCCESS;
  }
}
