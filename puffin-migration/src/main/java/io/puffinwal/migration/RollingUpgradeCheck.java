package io.puffinwal.migration;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Tells from one node's data directory whether its cluster can be upgraded node by node. */
public final class RollingUpgradeCheck {
  /** A used directory of an earlier format may lack a copy of the cluster state. */
  private static final int FIRST_DIRECTORY_FORMAT_WITH_LEVEL = 3;

  private RollingUpgradeCheck() {}

  /** Returns what prevents a rolling upgrade, and its fix. Takes no lock on {@code directory}. */
  public static Optional<String> findProblem(Path directory) throws IOException {
    if (!DataDirectory.isFormatted(directory)) {
      return Optional.empty();
    }
    if (DataDirectory.readFormatVersion(directory) < FIRST_DIRECTORY_FORMAT_WITH_LEVEL) {
      return Optional.of(
          "the data directory belongs to version 0.1 or 0.2, which is below feature level %d. Those versions have no rolling upgrade"
              .formatted(Release.MIN_FEATURE_LEVEL));
    }
    return Optional.ofNullable(
            StoredClusterState.decodeCopy(DataDirectory.readNodeMetadata(directory)))
        .flatMap(copy -> findProblem(copy.state()));
  }

  static Optional<String> findProblem(ClusterState state) {
    if (state.featureLevel() < Release.MIN_FEATURE_LEVEL) {
      return Optional.of(
          "the cluster is below feature level %d: featureLevel=%d. Upgrade its nodes and clients to version 0.3.1, and run that version's 'puffin cluster raise-level' first"
              .formatted(Release.MIN_FEATURE_LEVEL, state.featureLevel()));
    }
    if (!state.consumers().isMigrated() || state.consumers().hasUnmigratedCursors()) {
      return Optional.of(
          "the cursor migration of the consumers of version 0.2 is unfinished. Keep the nodes running until 'puffin cluster health' and 'puffin consumer list' succeed, and check again");
    }
    return Optional.empty();
  }
}
