package io.puffinwal.server.read;

import io.puffinwal.protocol.Limits;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.AsyncSemaphore.Requester;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Starts a store read once its session is writable, and it has a share of the store's concurrency
 * and the memory for its response. A read whose scope closes before that never starts.
 */
final class ReadScheduler {
  /** Starts a read and runs {@code onComplete} after its response, possibly during the call. */
  interface ReadTask {
    void start(Runnable onComplete);
  }

  /** One group may hold half of the slots: 128 tail reads or 16 bulk reads. */
  private static final int SLOT_COUNT = 256;

  private static final int SLOTS_PER_BULK_READ = 8;

  /** The size is unknown until the read completes, and one record may exceed its maxBytes. */
  private static final int RESERVED_RESPONSE_BYTES = Limits.MAX_RECORD_BYTES;

  private final AsyncSemaphore slots;
  private final AsyncSemaphore memory;

  /** Reads request memory in the order of their slots, which is already fair among sessions. */
  private final Requester memoryRequester;

  private final Map<Session, Requester> slotRequesters = new HashMap<>();

  ReadScheduler(EventLoop loop, AsyncSemaphore memory) {
    this.memory = memory;
    slots = new AsyncSemaphore(loop, SLOT_COUNT);
    memoryRequester = memory.createRequester();
  }

  static LogStore.ReadPriority getPriority(SchedulingGroup group) {
    return switch (group) {
      case APPEND, RECOVERY, TAIL -> LogStore.ReadPriority.TAIL;
      case BULK, MAINTENANCE -> LogStore.ReadPriority.BULK;
    };
  }

  void submitRead(Session session, SchedulingGroup group, RequestScope scope, ReadTask task) {
    int slotCount = getPriority(group) == LogStore.ReadPriority.BULK ? SLOTS_PER_BULK_READ : 1;
    slotRequesters
        .computeIfAbsent(session, this::registerSession)
        .acquirePermit(
            group,
            slotCount,
            scope,
            slot -> new AdmittedRead(slot, task).reserveMemory(group, scope));
  }

  private Requester registerSession(Session session) {
    Requester requester = slots.createRequester();
    requester.setSuspended(!session.isWritable());
    session.setWritabilityListener(() -> requester.setSuspended(!session.isWritable()));
    session.addCloseListener(() -> slotRequesters.remove(session));
    return requester;
  }

  /** A read that holds its slot. Once started, it keeps its permits until the store answers. */
  private final class AdmittedRead {
    private final Permit slot;
    private final ReadTask task;
    private boolean isStarted;

    AdmittedRead(Permit slot, ReadTask task) {
      this.slot = slot;
      this.task = task;
    }

    void reserveMemory(SchedulingGroup group, RequestScope scope) {
      Permit reservation = memory.tryAcquirePermit(group, RESERVED_RESPONSE_BYTES);
      if (reservation != null) {
        startTask(reservation);
        return;
      }
      RequestScope waitScope = scope.openChild(this::releaseUnusedSlot);
      memoryRequester.acquirePermit(
          group,
          RESERVED_RESPONSE_BYTES,
          waitScope,
          permit -> {
            startTask(permit);
            waitScope.close();
          });
    }

    private void startTask(Permit reservation) {
      isStarted = true;
      task.start(
          () -> {
            reservation.release();
            slot.release();
          });
    }

    private void releaseUnusedSlot() {
      if (!isStarted) {
        slot.release();
      }
    }
  }
}
