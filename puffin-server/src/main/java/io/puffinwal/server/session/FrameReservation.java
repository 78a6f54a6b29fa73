package io.puffinwal.server.session;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.FrameBudget;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one connection's incomplete frame. A frame is reserved whole at its start, in the
 * order of arrival, and can then finish. A large frame that will probably arrive quickly also waits
 * for the priority memory, which slow senders cannot keep occupied. See
 * journal/frame-reservations.md.
 */
final class FrameReservation implements FrameBudget {
  /** Larger frames have a queue of their own, so that slow senders of them delay no smaller one. */
  private static final int MAX_SMALL_FRAME_BYTES = 256 << 10;

  /** A sender that stops after a header would otherwise delay the queue by a stall timeout. */
  private static final int MIN_RECEIVED_BYTES = 1 << 10;

  /** A sender is fast if its last large frame arrived within this time of its reservation. */
  private static final Duration MAX_FAST_TRANSFER_DURATION = Duration.ofMillis(250);

  /** The largest frame with priority on a connection whose speed is unknown. */
  private static final int INITIAL_MAX_PRIORITY_FRAME_BYTES = 1 << 20;

  /** Pauses and resumes the connection. */
  interface Listener {
    void handleWaitStart();

    /**
     * {@code reservedBytes} is 0 if the frame or the connection has ended without a reservation.
     */
    void handleWaitEnd(int reservedBytes);
  }

  private final EventLoop loop;
  private final SessionBudget budget;
  private final RequestScope connectionScope;
  private final Listener listener;
  private AsyncSemaphore.@Nullable Permit permit;
  private @Nullable RequestScope waitScope;
  private long maxPriorityFrameBytes = INITIAL_MAX_PRIORITY_FRAME_BYTES;
  private boolean isFrameLarge;
  private long reservationNanos;

  FrameReservation(
      EventLoop loop, SessionBudget budget, RequestScope connectionScope, Listener listener) {
    this.loop = loop;
    this.budget = budget;
    this.connectionScope = connectionScope;
    this.listener = listener;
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
    isFrameLarge = frameBytes > MAX_SMALL_FRAME_BYTES;
    // The groups only select a queue and its weight. Any request may use either.
    SchedulingGroup group = isFrameLarge ? SchedulingGroup.RECOVERY : SchedulingGroup.APPEND;
    long weight = Math.min(frameBytes, budget.getFrameMemory().getCapacity());
    List<AsyncSemaphore> semaphores = listSemaphores(frameBytes);
    for (AsyncSemaphore memory : semaphores) {
      AsyncSemaphore.Permit granted = memory.tryAcquirePermit(group, weight);
      if (granted != null) {
        holdPermit(granted);
        return true;
      }
    }
    waitScope = connectionScope.openChild(() -> budget.addWaitingFrames(-1));
    budget.addWaitingFrames(1);
    for (AsyncSemaphore memory : semaphores) {
      // The first grant closes waitScope, which cancels the other wait.
      memory
          .createRequester()
          .acquirePermit(
              group,
              weight,
              waitScope,
              granted -> {
                holdPermit(granted);
                endWait(frameBytes);
              });
    }
    listener.handleWaitStart();
    return false;
  }

  @Override
  public void releaseFrame() {
    endWait(0);
    if (permit != null) {
      permit.release();
      permit = null;
      if (isFrameLarge) {
        boolean isFast =
            loop.getNanoTime() - reservationNanos <= MAX_FAST_TRANSFER_DURATION.toNanos();
        maxPriorityFrameBytes = isFast ? Long.MAX_VALUE : 0;
      }
    }
  }

  @Override
  public boolean hasWaitingFrames() {
    return budget.hasWaitingFrames();
  }

  private List<AsyncSemaphore> listSemaphores(int frameBytes) {
    AsyncSemaphore priorityMemory = budget.getPriorityFrameMemory();
    return isFrameLarge
            && frameBytes <= Math.min(maxPriorityFrameBytes, priorityMemory.getCapacity())
        ? List.of(budget.getFrameMemory(), priorityMemory)
        : List.of(budget.getFrameMemory());
  }

  private void holdPermit(AsyncSemaphore.Permit granted) {
    permit = granted;
    reservationNanos = loop.getNanoTime();
  }

  private void endWait(int reservedBytes) {
    if (waitScope != null) {
      waitScope.close();
      waitScope = null;
      listener.handleWaitEnd(reservedBytes);
    }
  }
}
