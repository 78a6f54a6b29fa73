package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.PuffinException;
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
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R14: commits one owner's truncations in its open segment. At most one is in flight, and the calls
 * made meanwhile share the next one. Not thread-safe.
 *
 * <p>Invariant: a call is answered only by a truncation that was sent after it started. Its commit
 * therefore also proves that no later open had returned by then.
 */
final class TruncationWriter {
  private record Call(Scope operation, Runnable onCommit) {}

  private final ClusterView cluster;
  private final Runnable onTruncated;
  private final Runnable onDelayed;

  /** The unfinished calls that the next truncation answers. An idle log keeps no set. */
  private Set<Call> waitingCalls = Set.of();

  /** Whether the next truncation removes records. It is sent even if its calls have timed out. */
  private boolean isTruncationRequested;

  private volatile long committedPoint;
  private volatile long requestedPoint;

  /** Null while the log has no segment that may receive a truncation. */
  private @Nullable OpenSegment segment;

  private @Nullable SegmentAppender appender;

  private @Nullable Attempt attempt;

  /**
   * Starts at the committed {@code truncationPoint}.
   *
   * @param onTruncated precedes the callbacks of calls with a positive sequence
   * @param onDelayed runs if the open segment has not committed a truncation with its frame, and
   *     for each call that then waits behind that truncation
   */
  TruncationWriter(
      ClusterView cluster, long truncationPoint, Runnable onTruncated, Runnable onDelayed) {
    this.cluster = cluster;
    this.onTruncated = onTruncated;
    this.onDelayed = onDelayed;
    committedPoint = truncationPoint;
    requestedPoint = truncationPoint;
  }

  /** Thread-safe. */
  long getCommittedPoint() {
    return committedPoint;
  }

  long getRequestedPoint() {
    return requestedPoint;
  }

  /** Returns true if readers may know a greater point than the committed one. Thread-safe. */
  boolean hasPendingTruncation() {
    return requestedPoint > committedPoint;
  }

  /** Runs {@code onCommit} once a truncation point of at least {@code sequence} is committed. */
  void truncateBelow(long sequence, Scope operation, Runnable onCommit) {
    requestedPoint = Math.max(requestedPoint, sequence);
    isTruncationRequested |= sequence > 0;
    if (!operation.isEnded()) {
      Call call = new Call(operation, onCommit);
      waitingCalls = waitingCalls.isEmpty() ? new LinkedHashSet<>(2) : waitingCalls;
      waitingCalls.add(call);
      operation.addEndListener(() -> removeCall(call));
    }
    sendTruncation();
    if (attempt != null && attempt.appendCall != null) {
      onDelayed.run();
    }
  }

  /** Runs {@code onCommit} after the callbacks of all earlier calls. */
  void waitForTruncations(Scope operation, Runnable onCommit) {
    if (attempt == null && !hasRequests()) {
      onCommit.run();
    } else {
      truncateBelow(0, operation, onCommit);
    }
  }

  /** Sends nothing more, and fails the operations of all unanswered calls. */
  void failCalls(PuffinException cause) {
    leaveSegment();
    takeWaitingCalls().forEach(call -> call.operation.fail(cause));
  }

  /**
   * R11: sends nothing more to the segment. Returns the greatest point that it may have received,
   * which the entry that closes it must include, because no later opener recovers it.
   */
  long leaveSegment() {
    segment = null;
    if (attempt != null) {
      attempt.cancelAppend();
      Set<Call> calls = new LinkedHashSet<>(attempt.calls);
      calls.addAll(waitingCalls);
      waitingCalls = calls;
      isTruncationRequested |= attempt.removesRecords;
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

  /** Returns true if a call waits for a truncation that has not been sent. */
  boolean hasRequests() {
    return isTruncationRequested || !waitingCalls.isEmpty();
  }

  private void removeCall(Call call) {
    if (waitingCalls.contains(call)) {
      waitingCalls.remove(call);
    }
  }

  private Set<Call> takeWaitingCalls() {
    Set<Call> calls = waitingCalls;
    waitingCalls = Set.of();
    return calls;
  }

  private void sendTruncation() {
    if (segment != null && attempt == null && hasRequests()) {
      attempt = new Attempt(segment);
      isTruncationRequested = false;
      requireNonNull(appender).sendTruncation(attempt.index, attempt::handleFrameOutcome);
    }
  }

  /** The truncation in flight. */
  private final class Attempt {
    private final Set<Call> calls = takeWaitingCalls();
    private final boolean removesRecords = isTruncationRequested;
    private final long point = requestedPoint;
    private final OpenSegment target;
    private final long index;
    private @Nullable AppendCall appendCall;

    Attempt(OpenSegment target) {
      this.target = target;
      boolean isOwnershipCheck = !removesRecords && point == committedPoint;
      index = isOwnershipCheck ? Position.OWNERSHIP_CHECK : point - target.startSequence();
    }

    void handleFrameOutcome(boolean isCommitted) {
      if (!equals(attempt)) {
        return;
      }
      if (isCommitted) {
        answerCalls();
      } else {
        onDelayed.run();
        appendTruncation();
      }
    }

    void cancelAppend() {
      if (appendCall != null) {
        appendCall.finish();
      }
    }

    /** Repeats a truncation whose frame was refused or lost, until it commits or is cancelled. */
    private void appendTruncation() {
      Position position = Position.ofTruncation(target.id().epoch(), index);
      appendCall =
          new AppendCall(cluster, target.scope(), target.id(), position, this::answerCalls) {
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
          };
      appendCall.start();
    }

    private void answerCalls() {
      attempt = null;
      confirmTruncation(point);
      sendTruncation();
      if (removesRecords) {
        onTruncated.run();
      }
      calls.forEach(call -> call.onCommit.run());
    }
  }
}
