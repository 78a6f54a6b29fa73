package io.puffinwal.simulation.cluster;

import io.puffinwal.server.lifecycle.KeptCopies;
import io.puffinwal.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of a disk as snapshots. By default, the operator moves them off the node at once.
 */
final class SimulatedKeptCopies implements KeptCopies {
  private final MemoryDisk disk;
  private final NavigableMap<Long, MemoryDisk.Snapshot> snapshotByIncarnation = new TreeMap<>();
  private boolean isReported;

  SimulatedKeptCopies(MemoryDisk disk) {
    this.disk = disk;
  }

  @Override
  public void createCopy(long incarnation, Consumer<@Nullable IOException> onComplete) {
    snapshotByIncarnation.computeIfAbsent(incarnation, _ -> disk.createSnapshot());
    onComplete.accept(null);
  }

  @Override
  public List<String> listPaths() {
    return isReported
        ? snapshotByIncarnation.keySet().stream().map(each -> "kept-" + each).toList()
        : List.of();
  }

  void setReported(boolean isReported) {
    this.isReported = isReported;
  }

  List<MemoryDisk.Snapshot> listSnapshots() {
    return List.copyOf(snapshotByIncarnation.values());
  }
}
