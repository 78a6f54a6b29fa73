package io.puffinwal.simulation.cluster;

import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import java.util.ArrayList;
import java.util.List;

/** Passes the cluster states that the metadata store accepts to the oracle, across restores. */
final class MetadataHistory {
  private final Oracle oracle;
  private final List<StoredClusterState> acceptedStates = new ArrayList<>();

  MetadataHistory(Oracle oracle) {
    this.oracle = oracle;
  }

  void observeWrite(StoredClusterState written) {
    if (written.rollback() != StoredClusterState.Rollback.NONE) {
      oracle.countPathIf(
          written.rollback() == StoredClusterState.Rollback.FORKED, RarePath.METADATA_FORKED);
      observeRestore(written);
      return;
    }
    // A restored store reuses key versions, so a compare-and-set may continue a lost history.
    if (!acceptedStates.isEmpty() && !isParent(acceptedStates.getLast(), written)) {
      acceptedStates.stream()
          .filter(earlier -> isParent(earlier, written))
          .findFirst()
          .ifPresent(this::observeRestore);
    }
    acceptedStates.add(written);
    oracle.checkClusterState(written.state());
  }

  void observeRestore(StoredClusterState restored) {
    acceptedStates.add(restored);
    oracle.restoreClusterState(restored.state());
  }

  private static boolean isParent(StoredClusterState parent, StoredClusterState child) {
    return child.state().version() == parent.state().version() + 1 && child.includesState(parent);
  }
}
