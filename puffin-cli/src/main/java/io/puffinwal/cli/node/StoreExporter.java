package io.puffinwal.cli.node;

import io.puffinwal.cli.export.ExportLine;
import io.puffinwal.cli.export.ExportLine.Header;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.engine.OfflineStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Produces the lines of an export, up to its trailer, from the stores of stopped nodes. */
final class StoreExporter {
  private StoreExporter() {}

  /**
   * Returns the problems, which are also the last lines.
   *
   * @throws CommandException before the first line, unless the stores are of one history
   */
  static List<String> exportStores(
      Map<Path, OfflineStore> storesByDirectory, String logPrefix, Consumer<ExportLine> output) {
    List<OfflineStore> stores = List.copyOf(storesByDirectory.values());
    var clusterIds = stores.stream().map(OfflineStore::getClusterId).distinct().toList();
    if (clusterIds.size() > 1) {
      throw new CommandException(
          ExitCodes.USAGE,
          "the directories belong to different clusters: clusterIds=" + clusterIds);
    }
    ExportSources sources = new ExportSources(storesByDirectory);
    List<List<Path>> histories = sources.listHistories();
    if (histories.size() > 1) {
      throw new CommandException(
          "the directories hold different histories of the cluster, so nothing was exported. Export each group separately: "
              + histories);
    }
    var consumers = new ConsumerExporter(sources.getConsumers(), output);
    output.accept(createHeader(consumers.computeFormatVersion(logPrefix), stores, logPrefix));
    consumers.exportRegistrations(logPrefix);
    List<String> problems = new ArrayList<>(sources.listCoverageProblems());
    if (!sources.getConsumers().isMigrated()
        && streamReplicas(stores).anyMatch(replica -> replica.getId().name().isRegister())) {
      problems.add(
          "The consumers of version 0.2 are not exported. Upgrade the cluster first, or register them before the import");
    }
    if (sources.getConsumers().hasUnmigratedCursors()) {
      problems.add(
          "The cursors that consumers stored under version 0.2 are not exported. Upgrade the cluster first, or those consumers receive all exported records again");
    }
    problems.addAll(
        new RecordExporter(stores, sources::isSource, logPrefix, consumers, output)
            .exportRecords());
    problems.forEach(problem -> output.accept(new ExportLine.Problem(problem)));
    return problems;
  }

  private static Header createHeader(
      int formatVersion, List<OfflineStore> stores, String logPrefix) {
    long lastTimestampMillis =
        streamReplicas(stores)
            .mapToLong(replica -> replica.getState().maxTimestampMillis())
            .max()
            .orElse(0);
    return new Header(
        formatVersion,
        stores.getFirst().getClusterId(),
        logPrefix,
        stores.stream().map(OfflineStore::getNodeId).toList(),
        lastTimestampMillis == 0 ? null : Instant.ofEpochMilli(lastTimestampMillis).toString());
  }

  private static Stream<StoredLog> streamReplicas(List<OfflineStore> stores) {
    return stores.stream().flatMap(store -> store.listLogs().stream());
  }
}
