package io.puffinwal.cli.log;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import picocli.CommandLine.Command;

@Command(
    name = "recover",
    description = {
      "Fence the writer and settle the log's tail.",
      "Creates the log if it does not exist. The new epoch is used up: an application that"
          + " supplies its own fencing tokens needs a higher one for its next open."
    },
    footer = {"%nExample:", "  puffin log recover shard-17 --yes --output json"})
final class RecoverCommand extends TakeoverCommand {
  @Override
  void runWithClient(PuffinClient client) {
    try (LogWriter writer =
        confirmAndOpenWriter(
            client, () -> "settles each of its pending appends as committed or absent")) {
      RangeResult result = RangeResult.fromWriter(writer);
      clientOptions.printResult(result, result::formatTable);
    }
  }
}
