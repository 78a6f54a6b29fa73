package io.puffinwal.runtime.transport;

import io.puffinwal.runtime.SchedulingGroup;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * A further runtime that does the socket I/O, TLS and checksums of some of an owner loop's
 * connections, and the task queues between the two. Each queue keeps its order and costs one wakeup
 * per loop iteration. See journal/read-scheduling.md and journal/receive-threads.md.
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
  private final SchedulingGroup group;
  private final int maxInboundBytes;
  private final Semaphore inboundBytes;

  // Confined to the owner.
  private boolean isOutboundFlushScheduled;
  private boolean isDeliveryScheduled;

  // Confined to the socket thread.
  private boolean isInboundFlushScheduled;

  SocketThread(IoLoop owner, NettyRuntime runtime, SchedulingGroup group) {
    this.group = group;
    // Queued appends only add delay, and hide the congestion from their writers.
    maxInboundBytes = group == SchedulingGroup.APPEND ? MAX_INBOUND_BYTES / 4 : MAX_INBOUND_BYTES;
    inboundBytes = new Semaphore(maxInboundBytes);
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
   * Runs {@code task}, which reports {@code sizeBytes} of new memory, in this thread's group of the
   * owner. Call it on the socket thread.
   */
  void submitToOwner(int sizeBytes, Runnable task) {
    int chargedBytes = Math.min(TASK_BYTES + sizeBytes, maxInboundBytes);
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
      if (group == SchedulingGroup.APPEND) {
        // Like the owner's own sockets, these must not fall behind the trims that follow them.
        runInboundTasks();
      } else {
        owner.executeInGroup(group, this::runInboundTasks);
      }
    }
  }

  private void runInboundTasks() {
    long startNanos = System.nanoTime();
    int deliveredBytes = 0;
    do {
      InboundTask task = inboundTasks.remove();
      task.action.run();
      deliveredBytes += task.sizeBytes;
    } while (!inboundTasks.isEmpty() && !shouldYield(startNanos) && !owner.isStopped());
    inboundBytes.release(deliveredBytes);
    isDeliveryScheduled = false;
    if (!inboundTasks.isEmpty()) {
      owner.execute(this::scheduleDelivery);
    }
  }

  private boolean shouldYield(long startNanos) {
    return group == SchedulingGroup.APPEND
        ? System.nanoTime() - startNanos >= IoLoop.TASK_SLICE_NANOS
        : owner.shouldYield();
  }
}
