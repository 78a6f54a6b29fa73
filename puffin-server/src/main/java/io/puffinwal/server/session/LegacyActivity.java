package io.puffinwal.server.session;

import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.LegacyClient;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.RenewLeases;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What one connection of a {@link LegacyClient} has received. Not thread-safe. */
final class LegacyActivity {
  /** A client pings every 5 s. */
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(7500).toNanos();

  /** A writer renews its leases in every tombstone generation, which lasts 30 s. */
  private static final long WRITER_TIMEOUT_NANOS = Duration.ofSeconds(45).toNanos();

  private record Request(long writerId, long receivedNanos) {}

  private final int partitionCount;

  /** A connection carries either bindings or renewals, depending on its traffic class. */
  private final Map<Integer, Request> requestByPartition = new LinkedHashMap<>(0);

  private long lastReceivedNanos;

  LegacyActivity(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  void recordActivity(long nowNanos) {
    lastReceivedNanos = nowNanos;
  }

  /** Ignores a {@code message} that does not show an open log. */
  void recordRequest(Message message, long nowNanos) {
    if (message instanceof BindSlots request) {
      addRequest(request.partition(), new Request(request.streamId(), nowNanos));
    } else if (message instanceof RenewLeases request) {
      addRequest(request.partition(), new Request(request.setId(), nowNanos));
    }
  }

  boolean isResponsive(long nowNanos) {
    return nowNanos - lastReceivedNanos < SILENCE_TIMEOUT_NANOS;
  }

  List<LegacyClient.WriterId> listWriterIds(long nowNanos) {
    return requestByPartition.entrySet().stream()
        .map(
            entry ->
                new LegacyClient.WriterId(
                    entry.getKey(),
                    entry.getValue().writerId,
                    nowNanos - entry.getValue().receivedNanos < WRITER_TIMEOUT_NANOS))
        .toList();
  }

  private void addRequest(int partition, Request request) {
    if (partition >= 0 && partition < partitionCount) {
      requestByPartition.put(partition, request);
    }
  }
}
