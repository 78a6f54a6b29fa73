package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** R1: holds back each response until the state that it reports is on disk. */
public final class DurabilityQueue {
  private record Waiter(long offset, long startNanos, Runnable action) {}

  private final EventLoop loop;
  private final LogStore store;
  private final NodeMetrics metrics;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long lastStartNanos;

  public DurabilityQueue(EventLoop loop, LogStore store, NodeMetrics metrics) {
    this.loop = loop;
    this.store = store;
    this.metrics = metrics;
  }

  /** Runs {@code action} once all writes so far are durable, which may be during this call. */
  public void runWhenDurable(Runnable action) {
    long offset = store.getWriteOffset();
    if (offset <= store.getDurableOffset()) {
      action.run();
      return;
    }
    // The start time feeds a metric only, so one clock read serves several waiters.
    if (waiters.size() % 16 == 0) {
      lastStartNanos = loop.getNanoTime();
    }
    waiters.add(new Waiter(offset, lastStartNanos, action));
  }

  /** Sends {@code response} once the writes to {@code replica} are durable. */
  public void respondWhenDurable(
      @Nullable Replica replica, Session session, long requestId, Message response) {
    if (replica == null || replica.getLog().getLastWriteOffset() <= store.getDurableOffset()) {
      session.respond(requestId, response);
    } else {
      runWhenDurable(() -> session.respond(requestId, response));
    }
  }

  public int getWaiterCount() {
    return waiters.size();
  }

  /** Returns the number of written bytes that are not durable yet. */
  public long getBacklogBytes() {
    return store.getWriteOffset() - store.getDurableOffset();
  }

  /** Releases the waiters that the store's durable offset has reached. */
  public void handleDurable() {
    long durableOffset = store.getDurableOffset();
    Waiter oldest = waiters.peek();
    int releasedCount = 0;
    while (!waiters.isEmpty() && waiters.getFirst().offset <= durableOffset) {
      waiters.removeFirst().action.run();
      releasedCount++;
    }
    if (oldest != null && releasedCount > 0) {
      metrics.recordGroupCommit(releasedCount, loop.getNanoTime() - oldest.startNanos);
    }
  }
}
