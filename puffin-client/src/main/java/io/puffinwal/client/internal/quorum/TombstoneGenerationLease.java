package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.protocol.message.GetStatus;

/**
 * R15: the tombstone generation at which the owner of a log last confirmed with the metadata log
 * that no later epoch exists. See {@link TombstoneGenerations}. Not thread-safe.
 */
public final class TombstoneGenerationLease {
  private final ClusterView cluster;
  private final Scope scope;
  private final QuorumLogId metadataLogId;
  private final long epoch;
  private final Runnable onRenewed;
  private long confirmedTombstoneGeneration;
  private boolean isRenewing;

  /** Creates a lease that fails {@code scope} when a renewal finds a higher promise. */
  public TombstoneGenerationLease(
      ClusterView cluster,
      Scope scope,
      QuorumLogId metadataLogId,
      long epoch,
      long confirmedTombstoneGeneration,
      Runnable onRenewed) {
    this.cluster = cluster;
    this.scope = scope;
    this.metadataLogId = metadataLogId;
    this.epoch = epoch;
    this.confirmedTombstoneGeneration = confirmedTombstoneGeneration;
    this.onRenewed = onRenewed;
  }

  public long getConfirmedTombstoneGeneration() {
    return confirmedTombstoneGeneration;
  }

  /**
   * Records a metadata log operation that succeeded and was started when {@code
   * tombstoneGeneration} was known.
   */
  public void confirm(long tombstoneGeneration) {
    if (tombstoneGeneration > confirmedTombstoneGeneration) {
      confirmedTombstoneGeneration = tombstoneGeneration;
      onRenewed.run();
    }
  }

  /**
   * Confirms the latest known tombstone generation, unless it is confirmed or a renewal is running.
   */
  public void renew() {
    if (!isRenewing && cluster.getState().tombstoneGeneration() > confirmedTombstoneGeneration) {
      isRenewing = true;
      verifyEpoch(scope, () -> isRenewing = false);
    }
  }

  /**
   * Runs {@code onVerified} once a quorum, asked after this call, has promised no later epoch.
   * {@code query} is a child of the lease's scope.
   */
  public void verifyEpoch(Scope query, Runnable onVerified) {
    long tombstoneGeneration = cluster.getState().tombstoneGeneration();
    new StatusCall(
            cluster,
            query,
            new GetStatus(metadataLogId, tombstoneGeneration),
            votes -> {
              long promise = StatusCall.getMaxPromise(votes);
              if (promise > epoch) {
                scope.fail(AppendCall.createFencedException(metadataLogId, epoch, promise));
              } else {
                onVerified.run();
                if (!scope.isEnded()) {
                  confirm(tombstoneGeneration);
                }
              }
            })
        .start();
  }
}
