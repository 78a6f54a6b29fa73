package io.puffinwal.server.read;

import io.puffinwal.protocol.message.Read;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.AsyncSemaphore.Requester;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.ReadCost;
import java.util.HashMap;
import java.util.Map;

/**
 * Starts a store read once its session is writable, and it has a permit for its cost and the memory
 * for its response. Groups share by weight, and a group's sessions take turns. A read whose scope
 * closes before that never starts.
 *
 * <p>Invariant: a read from memory never waits for a disk read. Each kind has its own semaphore,
 * and the disk reads of a group hold at most half of that group's share of the memory.
 */
final class ReadScheduler {
  /** Starts a read and runs {@code onComplete} after its response, possibly during the call. */
  interface ReadTask {
    void start(Runnable onComplete);
  }

  /** A disk request occupies the device about as long as the transfer of this many bytes. */
  private static final long DISK_REQUEST_WEIGHT = 32 << 10;

  private record SessionRequesters(Requester memoryReads, Requester diskReads) {}

  private final AsyncSemaphore memoryReads;
  private final AsyncSemaphore diskReads;
  private final long diskReadCapacity;
  private final AsyncSemaphore buffers;

  /** Reads request buffers in the order of their permits, which is already fair among sessions. */
  private final Requester bufferRequester;

  private final Map<Session, SessionRequesters> requestersBySession = new HashMap<>();

  ReadScheduler(EventLoop loop, AsyncSemaphore buffers) {
    this.buffers = buffers;
    bufferRequester = buffers.createRequester();
    diskReadCapacity = Math.min(8L * Read.WINDOW_BYTES, buffers.getCapacity() / 2);
    diskReads = new AsyncSemaphore(loop, diskReadCapacity);
    memoryReads = new AsyncSemaphore(loop, Read.WINDOW_BYTES);
  }

  void submitRead(
      Session session, SchedulingGroup group, ReadCost cost, RequestScope scope, ReadTask task) {
    SessionRequesters requesters =
        requestersBySession.computeIfAbsent(session, this::registerSession);
    long weight =
        Read.OVERHEAD_BYTES + cost.responseBytes() + cost.diskRequestCount() * DISK_REQUEST_WEIGHT;
    (cost.diskRequestCount() == 0 ? requesters.memoryReads : requesters.diskReads)
        .acquirePermit(
            group,
            Math.min(weight, diskReadCapacity / 4),
            scope,
            permit ->
                new AdmittedRead(permit, task).reserveBuffer(group, cost.responseBytes(), scope));
  }

  private SessionRequesters registerSession(Session session) {
    SessionRequesters requesters =
        new SessionRequesters(memoryReads.createRequester(), diskReads.createRequester());
    Runnable updateSuspension =
        () -> {
          requesters.memoryReads.setSuspended(!session.isWritable());
          requesters.diskReads.setSuspended(!session.isWritable());
        };
    updateSuspension.run();
    session.setWritabilityListener(updateSuspension);
    session.addCloseListener(() -> requestersBySession.remove(session));
    return requesters;
  }

  /** A read that holds its permit. Once started, it keeps its permits until the store answers. */
  private final class AdmittedRead {
    private final Permit permit;
    private final ReadTask task;
    private boolean isStarted;

    AdmittedRead(Permit permit, ReadTask task) {
      this.permit = permit;
      this.task = task;
    }

    void reserveBuffer(SchedulingGroup group, int sizeBytes, RequestScope scope) {
      Permit reservation = buffers.tryAcquirePermit(group, sizeBytes);
      if (reservation != null) {
        startTask(reservation);
        return;
      }
      RequestScope waitScope = scope.openChild(this::releaseUnusedPermit);
      bufferRequester.acquirePermit(
          group,
          sizeBytes,
          waitScope,
          acquired -> {
            startTask(acquired);
            waitScope.close();
          });
    }

    private void startTask(Permit reservation) {
      isStarted = true;
      task.start(
          () -> {
            reservation.release();
            permit.release();
          });
    }

    private void releaseUnusedPermit() {
      if (!isStarted) {
        permit.release();
      }
    }
  }
}
