package io.puffinwal.client.internal.writer;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumBackoff;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.Backoff;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Decides when an opener that a concurrent open has preempted seals again. It polls the metadata
 * log, which preempts nobody, until that open has finished or seems to have crashed. The wait is
 * counted in polls, so it grows with the round trip. See journal/polling-a-concurrent-open.md. Not
 * thread-safe.
 */
final class OpenContention {
  /** The round trips of an open after its seal, including a second seal and a marker (R25). */
  private static final int MAX_UNCHANGED_POLL_COUNT = 6;

  /**
   * After it has contended for this fraction of the operation timeout, an opener fails as fenced if
   * a concurrent open wins. Races are not fair, so it could otherwise lose until its timeout.
   */
  private static final int RETRY_PERIOD_DIVISOR = 8;

  private final ClusterView cluster;
  private final Scope operation;
  private final QuorumLogId metadataLogId;
  private final Backoff backoff = QuorumBackoff.createOpenBackoff();
  private boolean hasContended;
  private long retryEndNanos;

  OpenContention(ClusterView cluster, Scope operation, QuorumLogId metadataLogId) {
    this.cluster = cluster;
    this.operation = operation;
    this.metadataLogId = metadataLogId;
  }

  /**
   * Passes the greatest known promise to {@code onRetry} once no open seems to be in progress, or
   * fails the operation as fenced.
   *
   * @param epoch the epoch of the attempt that was refused for {@code promise}
   * @param wasGranted true if a quorum granted {@code epoch}, so that no other open can win it
   */
  void waitForConcurrentOpen(long epoch, boolean wasGranted, long promise, LongConsumer onRetry) {
    // An earlier wait for a quorum is no contention.
    if (!hasContended) {
      hasContended = true;
      retryEndNanos =
          cluster.getLoop().getNanoTime()
              + cluster.getSettings().operationTimeout().toNanos() / RETRY_PERIOD_DIVISOR;
    }
    operation.recordProblem("concurrent opens keep raising the epoch: promisedEpoch=" + promise);
    backoff.scheduleRetry(
        cluster.getLoop(), new Poller(epoch, wasGranted, promise, onRetry)::pollStatus);
  }

  /** The voters learn of an entry's commit late, so a quorum of equal positions also counts. */
  private static long getCommittedEpoch(List<Vote<StatusResponse>> votes) {
    var position = StatusCall.selectDonor(votes).position();
    if (votes.stream().allMatch(vote -> vote.response().state().position().equals(position))) {
      return position.epoch();
    }
    return votes.stream()
        .mapToLong(vote -> vote.response().state().commit().epoch())
        .max()
        .orElse(0);
  }

  /** The wait after one refused attempt. */
  private final class Poller {
    private final long epoch;
    private final boolean wasGranted;
    private final LongConsumer onRetry;
    private long promise;
    private int unchangedPollCount;

    Poller(long epoch, boolean wasGranted, long promise, LongConsumer onRetry) {
      this.epoch = epoch;
      this.wasGranted = wasGranted;
      this.promise = promise;
      this.onRetry = onRetry;
    }

    void pollStatus() {
      if (!operation.isEnded()) {
        var request = new GetStatus(metadataLogId, cluster.getState().tombstoneGeneration());
        new StatusCall(cluster, operation, request, this::handleVotes).start();
      }
    }

    private void handleVotes(List<Vote<StatusResponse>> votes) {
      long latestPromise = StatusCall.getMaxPromise(votes);
      unchangedPollCount = latestPromise > promise ? 0 : unchangedPollCount + 1;
      promise = Math.max(promise, latestPromise);
      long committedEpoch = getCommittedEpoch(votes);
      boolean hasLost = wasGranted ? committedEpoch > epoch : committedEpoch >= epoch;
      if (promise == Long.MAX_VALUE
          || (hasLost && cluster.getLoop().getNanoTime() - retryEndNanos >= 0)) {
        operation.fail(new FencedException(metadataLogId.name().toString(), epoch, promise));
      } else if (committedEpoch >= promise || unchangedPollCount >= MAX_UNCHANGED_POLL_COUNT) {
        onRetry.accept(promise);
      } else {
        pollStatus();
      }
    }
  }
}
