package io.puffinwal.simulation.cluster;

import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;

/** Passes the cluster states that the metadata store accepts to the oracle, across restores. */
final class MetadataHistory {
  private final Oracle oracle;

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
    oracle.checkClusterState(written.state());
  }

  void observeRestore(StoredClusterState restored) {
    oracle.restoreClusterState(restored.state());
  }
}
