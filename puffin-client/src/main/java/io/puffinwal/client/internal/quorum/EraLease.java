package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Eras;
import io.puffinwal.protocol.message.GetStatus;

/**
 * R15: the era at which the owner of a log last confirmed with the directory that no later epoch
 * exists. See {@link Eras}. Not thread-safe.
 */
public final class EraLease {
  private final ClusterView cluster;
  private final Scope scope;
  private final QuorumLogId directoryId;
  private final long epoch;
  private final Runnable onRenewed;
  private long confirmedEra;
  private boolean isRenewing;

  /** Creates a lease that fails {@code scope} when a renewal finds a higher promise. */
  public EraLease(
      ClusterView cluster,
      Scope scope,
      QuorumLogId directoryId,
      long epoch,
      long confirmedEra,
      Runnable onRenewed) {
    this.cluster = cluster;
    this.scope = scope;
    this.directoryId = directoryId;
    this.epoch = epoch;
    this.confirmedEra = confirmedEra;
    this.onRenewed = onRenewed;
  }

  public long getConfirmedEra() {
    return confirmedEra;
  }

  /** Records a directory operation that succeeded and was started when {@code era} was known. */
  public void confirm(long era) {
    if (era > confirmedEra) {
      confirmedEra = era;
      onRenewed.run();
    }
  }

  /** Confirms the latest known era, unless it is confirmed or a renewal is running. */
  public void renew() {
    long era = cluster.getState().era();
    if (isRenewing || era <= confirmedEra) {
      return;
    }
    isRenewing = true;
    new StatusCall(
            cluster,
            scope,
            new GetStatus(directoryId, era),
            votes -> {
              isRenewing = false;
              long promise = StatusCall.getMaxPromise(votes);
              if (promise > epoch) {
                scope.fail(AppendCall.createFencedException(directoryId, epoch, promise));
              } else {
                confirm(era);
              }
            })
        .start();
  }
}
