package io.puffinwal.server.metadata;

import io.puffinwal.server.metadata.StoredClusterState.Rollback;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Why a node does not use what the metadata store holds.
 *
 * @param isForked true if two histories exist, in which one generation may name different members
 * @param holdsLostState true if this node holds a state that the store has lost
 * @param isForeign true if the store holds another cluster, so that the node must write nothing to
 *     it
 */
public record MetadataRefusal(
    String cause, boolean isForked, boolean holdsLostState, boolean isForeign) {
  /** The command that ends a refusal. */
  public static final String REBUILD_COMMAND = "puffin cluster rebuild-metadata";

  /** The refusal of a metadata store without {@link StoredClusterState#KEY}. */
  public static final MetadataRefusal ABSENT =
      new MetadataRefusal(
          "The metadata store holds no cluster: ZooKeeper has lost its data, or zookeeper.connectString is wrong",
          false);

  /** Creates a refusal that follows from this node's own state. */
  MetadataRefusal(String cause, boolean isForked) {
    this(cause, isForked, true, false);
  }

  /**
   * Returns null if a node that has accepted {@code known} may use {@code stored}. Otherwise it
   * also flags {@code stored}, so that nodes which never saw {@code known} refuse it too.
   *
   * @param value the result of a read that started after {@code known} was accepted
   * @param stored the decoded {@code value}
   * @param promisedVersion see {@link RebuildPromise#getVersion}
   */
  public static @Nullable MetadataRefusal verifyState(
      RandomGenerator random,
      MetadataStore metadataStore,
      MetadataStore.VersionedValue value,
      StoredClusterState stored,
      @Nullable StoredClusterState known,
      long promisedVersion) {
    if (known != null && !stored.includesState(known)) {
      boolean isAncestor = known.includesState(stored);
      MetadataRefusal refusal =
          flagRollback(random, metadataStore, value, stored, known.state().version(), !isAncestor);
      // A backup can carry the flag of a fork that a rebuild has since superseded.
      return isAncestor && stored.state().version() <= known.lineage().getSupersededVersion()
          ? new MetadataRefusal(refusal.cause, false)
          : refusal;
    }
    if (stored.lineage().getRebuiltVersion() < promisedVersion) {
      return flagRollback(random, metadataStore, value, stored, promisedVersion, false);
    }
    return stored.rollback() == Rollback.NONE
        ? null
        : new MetadataRefusal(
            "The metadata store is older than the data directory of another node: storeVersion="
                + stored.state().version(),
            stored.rollback() == Rollback.FORKED,
            false,
            false);
  }

  /**
   * Makes one attempt to flag {@code stored}, which lacks this node's state of {@code nodeVersion},
   * and returns the refusal. Callers verify the store periodically, which repeats a failed attempt.
   */
  public static MetadataRefusal flagRollback(
      RandomGenerator random,
      MetadataStore metadataStore,
      MetadataStore.VersionedValue value,
      StoredClusterState stored,
      long nodeVersion,
      boolean isForked) {
    Rollback rollback =
        isForked || stored.rollback() == Rollback.FORKED ? Rollback.FORKED : Rollback.OUTDATED;
    if (rollback != stored.rollback()) {
      stored.writeFlag(metadataStore, value, rollback, random.nextLong());
    }
    return new MetadataRefusal(
        "The metadata store is older than this node's data directory%s: storeVersion=%d nodeVersion=%d"
            .formatted(
                isForked ? " and has been changed since it was restored" : "",
                stored.state().version(),
                nodeVersion),
        rollback == Rollback.FORKED);
  }

  /** Returns the cause and the corrective action. */
  public String formatMessage() {
    String action =
        equals(ABSENT)
            ? "Run"
            : "The nodes rebuild an older state of their cluster by themselves once all are running, unless a join has completed since a fork. Otherwise run";
    return "%s. %s `%s`, unless ZooKeeper's latest data can be brought back."
        .formatted(cause, action, REBUILD_COMMAND);
  }
}
