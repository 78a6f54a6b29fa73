package io.puffinwal.client.internal.append;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Orders the logs that wait to send. Streams share connections, so the log that has waited longest
 * on any uncongested stream sends first, and none starves. Logs that catch up have their own queue,
 * so that the {@link CatchUpLimiter} delays no other log. Not thread-safe.
 */
final class BacklogScheduler {
  /** Bounds the time for which one flush keeps the event loop from reading acknowledgements. */
  private static final int MAX_BYTES_PER_FLUSH = 1 << 20;

  /** A log that waits to send. */
  interface Sender {
    /** Sends the backlog. Returns the bytes that it has added to frames. */
    int sendRecords();

    /** Returns true if the stream's {@link CatchUpLimiter} applies to the log. */
    boolean isCatchingUp();
  }

  private record WaitingLog(
      AppendStream stream, Sender sender, long ordinal, boolean wasCatchingUp) {
    boolean isCatchingUp() {
      return wasCatchingUp && sender.isCatchingUp();
    }

    int sendRecords() {
      int byteCount = sender.sendRecords();
      if (wasCatchingUp && byteCount > 0) {
        stream.recordCatchUp(byteCount);
      }
      return byteCount;
    }
  }

  private record QueueKey(AppendStream stream, boolean isCatchingUp) {}

  private final Map<QueueKey, ArrayDeque<WaitingLog>> queueByKey = new LinkedHashMap<>();
  private long nextOrdinal;

  void addLog(AppendStream stream, Sender sender) {
    boolean isCatchingUp = sender.isCatchingUp();
    queueByKey
        .computeIfAbsent(new QueueKey(stream, isCatchingUp), key -> new ArrayDeque<>())
        .add(new WaitingLog(stream, sender, nextOrdinal++, isCatchingUp));
  }

  boolean isEmpty() {
    return queueByKey.isEmpty();
  }

  boolean hasWaitingLogs(AppendStream stream) {
    return hasWaitingLiveLogs(stream)
        || queueByKey.containsKey(new QueueKey(stream, /* isCatchingUp= */ true));
  }

  boolean hasWaitingLiveLogs(AppendStream stream) {
    return queueByKey.containsKey(new QueueKey(stream, /* isCatchingUp= */ false));
  }

  /** Lets logs send. Returns true if it stopped at the limit of one flush. */
  boolean sendLogs() {
    PriorityQueue<ArrayDeque<WaitingLog>> queues =
        new PriorityQueue<>(Comparator.comparingLong(queue -> queue.getFirst().ordinal));
    queues.addAll(queueByKey.values());
    int byteCount = 0;
    while (!queues.isEmpty() && byteCount < MAX_BYTES_PER_FLUSH) {
      ArrayDeque<WaitingLog> queue = queues.remove();
      WaitingLog log = queue.getFirst();
      if (!log.stream.isCongested() && !(log.isCatchingUp() && log.stream.isCatchUpLimited())) {
        byteCount += queue.removeFirst().sendRecords();
        if (!queue.isEmpty()) {
          queues.add(queue);
        }
      }
    }
    queueByKey.values().removeIf(ArrayDeque::isEmpty);
    return !queues.isEmpty();
  }
}
