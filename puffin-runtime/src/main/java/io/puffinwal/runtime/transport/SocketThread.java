package io.puffinwal.runtime.transport;

import io.puffinwal.runtime.SchedulingGroup;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * A further runtime that does the socket I/O, TLS and checksums of an owner loop's bulk
 * connections, and the task queues between the two. Each queue keeps its order and costs one wakeup
 * per loop iteration. See journal/read-scheduling.md .
 */
final class SocketThread {
  /** The socket thread blocks while it holds this much memory that the owner has not seen. */
  private static final int MAX_INBOUND_BYTES = 16 << 20;

  /** The heap that one queued task retains. */
  private static final int TASK_BYTES = 256;

  private record InboundTask(int sizeBytes, Runnable action) {}

  private final IoLoop owner;
  private final NettyRuntime runtime;
  private final Queue<Runnable> outboundTasks = new ConcurrentLinkedQueue<>();
  private final Queue<InboundTask> inboundTasks = new ConcurrentLinkedQueue<>();
  private final Semaphore inboundBytes = new Semaphore(MAX_INBOUND_BYTES);

  // Confined to the owner.
  private boolean isOutboundFlushScheduled;
  private boolean isDeliveryScheduled;

  // Confined to the socket thread.
  private boolean isInboundFlushScheduled;

  SocketThread(IoLoop owner, NettyRuntime runtime) {
    this.owner = owner;
    this.runtime = runtime;
  }

  NettyRuntime getRuntime() {
    return runtime;
  }

  /** Runs {@code task} on the socket thread. Call it on the owner. */
  void submitTask(Runnable task) {
    outboundTasks.add(task);
    if (!isOutboundFlushScheduled) {
      isOutboundFlushScheduled = true;
      owner.execute(
          () -> {
            isOutboundFlushScheduled = false;
            runtime.execute(this::runOutboundTasks);
          });
    }
  }

  /**
   * Runs {@code task}, which reports {@code sizeBytes} of new memory, in the bulk group of the
   * owner. Call it on the socket thread.
   */
  void submitToOwner(int sizeBytes, Runnable task) {
    int chargedBytes = Math.min(TASK_BYTES + sizeBytes, MAX_INBOUND_BYTES);
    if (!inboundBytes.tryAcquire(chargedBytes)) {
      owner.execute(this::scheduleDelivery);
      inboundBytes.acquireUninterruptibly(chargedBytes);
    }
    inboundTasks.add(new InboundTask(chargedBytes, task));
    if (!isInboundFlushScheduled) {
      isInboundFlushScheduled = true;
      runtime.execute(
          () -> {
            isInboundFlushScheduled = false;
            owner.executeAsSocketRead(this::scheduleDelivery);
          });
    }
  }

  /** Runs the tasks that the owner has submitted so far. Call it on the socket thread. */
  void runOutboundTasks() {
    for (Runnable task = outboundTasks.poll(); task != null; task = outboundTasks.poll()) {
      task.run();
    }
  }

  /** Stops the thread and waits for it. The owner has stopped, so it releases no more memory. */
  synchronized void close() {
    inboundBytes.drainPermits();
    inboundBytes.release(Integer.MAX_VALUE);
    runtime.close();
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled && !inboundTasks.isEmpty()) {
      isDeliveryScheduled = true;
      owner.executeInGroup(SchedulingGroup.BULK, this::runInboundTasks);
    }
  }

  private void runInboundTasks() {
    int deliveredBytes = 0;
    do {
      InboundTask task = inboundTasks.remove();
      task.action.run();
      deliveredBytes += task.sizeBytes;
    } while (!inboundTasks.isEmpty() && !owner.shouldYield() && !owner.isStopped());
    inboundBytes.release(deliveredBytes);
    isDeliveryScheduled = false;
    if (!inboundTasks.isEmpty()) {
      owner.execute(this::scheduleDelivery);
    }
  }
}
