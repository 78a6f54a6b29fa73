package io.puffinwal.cli.node;

import io.puffinwal.cli.export.ExportWriter;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.StandardOutput;
import io.puffinwal.storage.engine.DataDirectory;
import io.puffinwal.storage.engine.OfflineStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {
      "Print the records and consumers in stopped nodes' data directories as JSON lines.",
      "Needs no cluster and changes nothing. Several directories are merged. Exits with 1, after"
          + " printing all that it can, unless they prove that the export is complete and consistent."
    },
    footer = {
      "%nExample:",
      "  puffin node export --directory /mnt/a1 --directory /mnt/b1 --directory /mnt/c1 > records.jsonl"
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
    Map<Path, OfflineStore> stores = new LinkedHashMap<>();
    try {
      for (Path directory : new LinkedHashSet<>(directories)) {
        stores.put(directory, DataDirectory.openOffline(directory));
      }
      exportStores(stores);
      return ExitCodes.SUCCESS;
    } finally {
      stores.values().forEach(OfflineStore::close);
    }
  }

  private void exportStores(Map<Path, OfflineStore> stores) throws IOException {
    var writer = new ExportWriter(StandardOutput.openStream());
    List<String> problems = StoreExporter.exportStores(stores, prefix, writer::writeLine);
    writer.writeTrailer();
    // Damage is among the problems unless other directories replace what it destroyed.
    stores.forEach(
        (directory, store) ->
            store
                .listProblems()
                .forEach(problem -> System.err.println("warning: " + directory + ": " + problem)));
    if (!problems.isEmpty()) {
      throw new CommandException(
          "the export may be incomplete:\n  " + String.join("\n  ", problems));
    }
  }
}
