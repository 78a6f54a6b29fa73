package io.puffinwal.cli.node;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.StandardOutput;
import io.puffinwal.storage.engine.DataDirectory;
import io.puffinwal.storage.engine.OfflineStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {
      "Print the records in stopped nodes' data directories, one JSON object per line.",
      "Needs no cluster and changes nothing. Several directories are merged. Exits with 1, after"
          + " printing all that it can, if it finds damage or committed records are missing."
    },
    footer = {
      "%nExample:",
      "  puffin node export --directory /mnt/a1 --directory /mnt/b1 > records.jsonl"
    })
final class ExportCommand implements Callable<Integer>, ReadOnlyCommand {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "PATH",
      description = "A data directory. Repeatable.")
  private List<Path> directories;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Export only the logs whose names start with this.")
  private String prefix = "";

  @Override
  public Integer call() throws IOException {
    List<OfflineStore> stores = new ArrayList<>();
    try {
      for (Path directory : directories) {
        stores.add(DataDirectory.openOffline(directory));
      }
      var clusterIds = stores.stream().map(OfflineStore::getClusterId).distinct().toList();
      if (clusterIds.size() > 1) {
        throw new CommandException(
            ExitCodes.USAGE,
            "the directories belong to different clusters: clusterIds=" + clusterIds);
      }
      List<String> problems = new ArrayList<>(printRecords(stores));
      for (OfflineStore store : stores) {
        store
            .listProblems()
            .forEach(problem -> problems.add("Node " + store.getNodeId() + ": " + problem));
      }
      if (!problems.isEmpty()) {
        throw new CommandException(
            "the export may be incomplete:\n  " + String.join("\n  ", problems));
      }
      return ExitCodes.SUCCESS;
    } finally {
      stores.forEach(OfflineStore::close);
    }
  }

  private List<String> printRecords(List<OfflineStore> stores) throws IOException {
    var mapper = new ObjectMapper();
    OutputStream stdout = StandardOutput.openStream();
    List<String> problems =
        new RecordExporter(
                stores,
                prefix,
                record -> {
                  try {
                    stdout.write(mapper.writeValueAsBytes(record));
                    stdout.write('\n');
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                })
            .exportRecords();
    stdout.flush();
    return problems;
  }
}
