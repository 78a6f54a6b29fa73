package io.puffinwal.client.internal.append;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Orders the logs that wait to send. Streams share connections, so the log that has waited longest
 * on any uncongested stream sends first, and none starves. Not thread-safe.
 */
final class BacklogScheduler {
  /** Bounds the time for which one flush keeps the event loop from reading acknowledgements. */
  private static final int MAX_BYTES_PER_FLUSH = 1 << 20;

  /** A log that waits to send. */
  interface Sender {
    /** Sends the backlog. Returns the bytes that it has added to frames. */
    int sendRecords();
  }

  private record WaitingLog(AppendStream stream, Sender sender, long ordinal) {}

  private final Map<AppendStream, ArrayDeque<WaitingLog>> queueByStream = new LinkedHashMap<>();
  private long nextOrdinal;

  void addLog(AppendStream stream, Sender sender) {
    queueByStream
        .computeIfAbsent(stream, key -> new ArrayDeque<>())
        .add(new WaitingLog(stream, sender, nextOrdinal++));
  }

  boolean isEmpty() {
    return queueByStream.isEmpty();
  }

  boolean hasWaitingLogs(AppendStream stream) {
    return queueByStream.containsKey(stream);
  }

  /** Lets logs send. Returns true if it stopped at the limit of one flush. */
  boolean sendLogs() {
    PriorityQueue<ArrayDeque<WaitingLog>> queues =
        new PriorityQueue<>(Comparator.comparingLong(queue -> queue.getFirst().ordinal));
    queues.addAll(queueByStream.values());
    int byteCount = 0;
    while (!queues.isEmpty() && byteCount < MAX_BYTES_PER_FLUSH) {
      ArrayDeque<WaitingLog> queue = queues.remove();
      if (!queue.getFirst().stream.isCongested()) {
        byteCount += queue.removeFirst().sender.sendRecords();
        if (!queue.isEmpty()) {
          queues.add(queue);
        }
      }
    }
    queueByStream.values().removeIf(ArrayDeque::isEmpty);
    return !queues.isEmpty();
  }
}
