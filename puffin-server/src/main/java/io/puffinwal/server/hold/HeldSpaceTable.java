package io.puffinwal.server.hold;

import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.server.replica.Replica;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Attributes each held segment to the consumer with the least cursor. Not thread-safe. */
final class HeldSpaceTable {
  private record Hold(long consumerId, HeldSpace space) {}

  private final Map<Replica, Hold> holds = new HashMap<>();
  private final Map<Long, HeldSpace> totalsByConsumerId = new HashMap<>();

  void putSegment(Replica segment, long consumerId) {
    removeSegment(segment);
    Hold hold = new Hold(consumerId, HeldSpace.measureSegment(segment));
    holds.put(segment, hold);
    addToTotal(consumerId, hold.space);
  }

  void removeSegment(Replica segment) {
    Hold hold = holds.remove(segment);
    if (hold != null) {
      addToTotal(hold.consumerId, hold.space.negate());
    }
  }

  /** Returns the total of each consumer in {@code registry}, by name. */
  Map<String, HeldSpace> listTotals(ConsumerRegistry registry) {
    Map<String, HeldSpace> totals = new TreeMap<>();
    for (ConsumerRegistration consumer : registry.registrations()) {
      totals.merge(
          consumer.name().name(),
          totalsByConsumerId.getOrDefault(consumer.getId(), HeldSpace.NONE),
          HeldSpace::add);
    }
    return totals;
  }

  private void addToTotal(long consumerId, HeldSpace change) {
    totalsByConsumerId.merge(consumerId, change, HeldSpace::add);
    totalsByConsumerId.remove(consumerId, HeldSpace.NONE);
  }
}
