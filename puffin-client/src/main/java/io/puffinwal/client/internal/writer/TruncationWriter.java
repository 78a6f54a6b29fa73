package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.append.OpenSegment;
import io.puffinwal.client.internal.append.SegmentAppender;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R14: commits one owner's truncations in its open segment. At most one is in flight, and the calls
 * made meanwhile share the next one. Not thread-safe.
 *
 * <p>Invariant: a call is answered only by a truncation that was sent after it started. Its commit
 * therefore also proves that no later open had returned by then.
 */
final class TruncationWriter {
  private final ClusterView cluster;
  private final List<Runnable> callbacks = new ArrayList<>(0);
  private volatile long committedPoint;
  private volatile long requestedPoint;

  /** Null while the log has no segment that may receive a truncation. */
  private @Nullable OpenSegment segment;

  private @Nullable SegmentAppender appender;

  /** The scope of the truncation in flight. */
  private @Nullable Scope attempt;

  TruncationWriter(ClusterView cluster, long truncationPoint) {
    this.cluster = cluster;
    committedPoint = truncationPoint;
    requestedPoint = truncationPoint;
  }

  /** Thread-safe. */
  long getCommittedPoint() {
    return committedPoint;
  }

  /** Returns true if readers may know a greater point than the committed one. Thread-safe. */
  boolean hasPendingTruncation() {
    return requestedPoint > committedPoint;
  }

  /** Runs {@code onCommit} once a truncation point of at least {@code sequence} is committed. */
  void truncateBelow(long sequence, Runnable onCommit) {
    requestedPoint = Math.max(requestedPoint, sequence);
    callbacks.add(onCommit);
    sendTruncation();
  }

  /** Runs {@code onCommit} after the callbacks of all earlier calls. */
  void waitForTruncations(Runnable onCommit) {
    if (callbacks.isEmpty()) {
      onCommit.run();
    } else {
      truncateBelow(0, onCommit);
    }
  }

  /**
   * R11: sends nothing more to the segment. Returns the greatest point that it may have received,
   * which the entry that closes it must include, because no later opener recovers it.
   */
  long leaveSegment() {
    segment = null;
    if (attempt != null) {
      attempt.end();
      attempt = null;
    }
    return requestedPoint;
  }

  /** Records that a metadata entry has committed {@code truncationPoint}. */
  void confirmTruncation(long truncationPoint) {
    committedPoint = Math.max(committedPoint, truncationPoint);
  }

  void enterSegment(OpenSegment newSegment, SegmentAppender newAppender) {
    appender = newAppender;
    segment = newSegment;
    sendTruncation();
  }

  private void sendTruncation() {
    OpenSegment current = segment;
    if (current == null || attempt != null || callbacks.isEmpty()) {
      return;
    }
    Scope scope = current.scope().createChild();
    attempt = scope;
    long point = requestedPoint;
    int callbackCount = callbacks.size();
    long index = point - current.startSequence();
    Runnable onCommit =
        () -> {
          scope.end();
          finishTruncation(point, callbackCount);
        };
    requireNonNull(appender)
        .sendTruncation(
            index,
            isCommitted -> {
              if (scope.isEnded()) {
                return;
              }
              if (isCommitted) {
                onCommit.run();
              } else {
                appendTruncation(current, scope, index, onCommit);
              }
            });
  }

  /** Repeats a truncation whose frame was refused or lost, until it commits or the writer stops. */
  private void appendTruncation(OpenSegment target, Scope scope, long index, Runnable onCommit) {
    Position position = Position.ofTruncation(target.id().epoch(), index);
    new AppendCall(cluster, scope, target.id(), position, onCommit) {
      @Override
      protected Message createRequest(int zoneIndex) {
        return Append.createTruncation(
            target.id(), target.lease().getConfirmedTombstoneGeneration(), index);
      }

      // A sealed replica still acknowledges an earlier truncation, which proves no ownership.
      @Override
      protected boolean isAcknowledged(Vote<AppendResponse> vote) {
        return vote.result() == Result.OK && super.isAcknowledged(vote);
      }

      @Override
      protected void handleExpiredTombstoneGeneration() {
        target.lease().renew();
      }
    }.start();
  }

  private void finishTruncation(long point, int callbackCount) {
    attempt = null;
    confirmTruncation(point);
    List<Runnable> finished = List.copyOf(callbacks.subList(0, callbackCount));
    callbacks.subList(0, callbackCount).clear();
    sendTruncation();
    finished.forEach(Runnable::run);
  }
}
