package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.TaskLimiter;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Starts replays at the rate at which pages are read; see journal/replay-admission.md. Not
 * thread-safe.
 *
 * <p>All waiting replays share one entry in the queue of the page limiter, so the pages of running
 * streams never wait behind more than one of them. That entry starts the oldest and the newest
 * replay alternately: a replay that follows a burst of thousands starts at once, and continuous
 * arrivals at most double the wait of the oldest.
 */
final class ReplayAdmission {
  private record WaitingReplay(Scope scope, Consumer<Scope> onPermit) {}

  private final TaskLimiter pageLimiter;
  private final ArrayDeque<WaitingReplay> waitingReplays = new ArrayDeque<>();
  private boolean isPermitRequested;
  private boolean isNewestNext;

  ReplayAdmission(TaskLimiter pageLimiter) {
    this.pageLimiter = pageLimiter;
  }

  /**
   * Passes a permit of the page limiter to {@code onPermit}, unless {@code scope} has ended by
   * then. The receiver releases the permit by ending it.
   */
  void admitReplay(Scope scope, Consumer<Scope> onPermit) {
    waitingReplays.add(new WaitingReplay(scope, onPermit));
    requestPermit();
  }

  private void requestPermit() {
    if (!isPermitRequested && !waitingReplays.isEmpty()) {
      isPermitRequested = true;
      Scope permit = new Scope(failure -> {});
      pageLimiter.submit(TaskLimiter.Source.STREAM, permit, () -> startReplay(permit));
    }
  }

  private void startReplay(Scope permit) {
    WaitingReplay replay =
        isNewestNext ? waitingReplays.removeLast() : waitingReplays.removeFirst();
    isNewestNext = !isNewestNext;
    if (replay.scope.isEnded()) {
      permit.end();
    } else {
      replay.onPermit.accept(permit);
    }
    isPermitRequested = false;
    requestPermit();
  }
}
