package io.puffinwal.server.session;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.FrameBudget;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one connection's incomplete frame. A frame is reserved whole at its start, in the
 * order of arrival, and can then finish. See journal/frame-reservations.md.
 */
final class FrameReservation implements FrameBudget {
  /** Larger frames have a queue of their own, so that slow senders of them delay no smaller one. */
  private static final int MAX_SMALL_FRAME_BYTES = 256 << 10;

  /** A sender that stops after a header would otherwise delay the queue by a stall timeout. */
  private static final int MIN_RECEIVED_BYTES = 1 << 10;

  /** Pauses and resumes the connection. */
  interface Listener {
    void handleWaitStart();

    /**
     * {@code reservedBytes} is 0 if the frame or the connection has ended without a reservation.
     */
    void handleWaitEnd(int reservedBytes);
  }

  private final SessionBudget budget;
  private final AsyncSemaphore memory;
  private final RequestScope connectionScope;
  private final Listener listener;
  private AsyncSemaphore.@Nullable Permit permit;
  private @Nullable RequestScope waitScope;

  FrameReservation(SessionBudget budget, RequestScope connectionScope, Listener listener) {
    this.budget = budget;
    this.connectionScope = connectionScope;
    this.listener = listener;
    memory = budget.getFrameMemory();
    connectionScope.openChild(this::releaseFrame);
  }

  boolean isReserved() {
    return permit != null;
  }

  @Override
  public boolean tryReserveFrame(int frameBytes, int receivedBytes) {
    if (permit != null || frameBytes <= SessionAccount.UNCHARGED_BYTES) {
      return true;
    }
    if (receivedBytes < MIN_RECEIVED_BYTES || waitScope != null || connectionScope.isClosed()) {
      return false;
    }
    // The groups only select a queue and its weight. Any request may use either.
    SchedulingGroup group =
        frameBytes <= MAX_SMALL_FRAME_BYTES ? SchedulingGroup.APPEND : SchedulingGroup.RECOVERY;
    long weight = Math.min(frameBytes, memory.getCapacity());
    permit = memory.tryAcquirePermit(group, weight);
    if (permit != null) {
      return true;
    }
    waitScope = connectionScope.openChild(() -> budget.addWaitingFrames(-1));
    budget.addWaitingFrames(1);
    memory
        .createRequester()
        .acquirePermit(
            group,
            weight,
            waitScope,
            granted -> {
              permit = granted;
              endWait(frameBytes);
            });
    listener.handleWaitStart();
    return false;
  }

  @Override
  public void releaseFrame() {
    endWait(0);
    if (permit != null) {
      permit.release();
      permit = null;
    }
  }

  @Override
  public boolean hasWaitingFrames() {
    return budget.hasWaitingFrames();
  }

  private void endWait(int reservedBytes) {
    if (waitScope != null) {
      waitScope.close();
      waitScope = null;
      listener.handleWaitEnd(reservedBytes);
    }
  }
}
