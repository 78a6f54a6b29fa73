package io.puffinwal.cli.log;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "delete",
    description = "Fence the writer and delete the log with all its records.",
    footer = {"%nExample:", "  puffin log delete shard-17 --yes"})
final class DeleteCommand extends TakeoverCommand {
  @Override
  void runWithClient(PuffinClient client) {
    String recordCount =
        queryRange(client)
            .map(
                range ->
                    Long.toString(range.endSequenceExclusive() - range.startSequenceInclusive()))
            .orElse("all");
    try (LogWriter writer =
        confirmAndOpenWriter(client, () -> "permanently deletes " + recordCount + " records")) {
      waitForChange(writer.deleteLog());
      clientOptions.printResult(Map.of("deleted", name), () -> "Deleted log '" + name + "'.");
    }
  }
}
