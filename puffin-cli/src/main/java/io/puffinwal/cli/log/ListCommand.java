package io.puffinwal.cli.log;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ReadOnlyCommand;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "Print the names of logs in sorted order.",
    footer = {"%nExample:", "  puffin log list --prefix shard-"})
final class ListCommand implements Runnable, ReadOnlyCommand {
  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "List only names with this prefix.")
  private String prefix = "";

  @Mixin private ClientOptions clientOptions;

  @Override
  public void run() {
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      List<String> names = client.listLogs(prefix).join();
      if (clientOptions.isJson() || !names.isEmpty()) {
        clientOptions.printResult(names, () -> String.join("\n", names));
      }
    }
  }
}
