package io.puffinwal.server.hold;

import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.message.ReleaseLimits;
import io.puffinwal.server.replica.Replica;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Attributes each held segment to the consumer with the least cursor. Not thread-safe. */
final class HeldSpaceTable {
  private record Hold(long consumerId, HeldSpace space) {}

  private final Map<Replica, Hold> holds = new HashMap<>();
  private final Map<Long, HeldSpace> totalsByConsumerId = new HashMap<>();

  void putSegment(Replica segment, ReleaseLimits.Limit limit) {
    removeSegment(segment);
    Hold hold = new Hold(limit.consumerId(), HeldSpace.measureSegment(segment, limit.index()));
    holds.put(segment, hold);
    addToTotal(hold, 1);
  }

  void removeSegment(Replica segment) {
    Hold hold = holds.remove(segment);
    if (hold != null) {
      addToTotal(hold, -1);
    }
  }

  /** Returns the total of each consumer in {@code registry}, by name. */
  Map<String, HeldSpace> listTotals(ConsumerRegistry registry) {
    Map<String, HeldSpace> totals = new TreeMap<>();
    for (ConsumerRegistration consumer : registry.registrations()) {
      totals.merge(consumer.name().name(), getTotal(consumer), (left, right) -> left.add(right, 1));
    }
    return totals;
  }

  HeldSpace getTotal(ConsumerRegistration consumer) {
    return totalsByConsumerId.getOrDefault(consumer.getId(), HeldSpace.NONE);
  }

  private void addToTotal(Hold hold, int factor) {
    HeldSpace total = totalsByConsumerId.getOrDefault(hold.consumerId, HeldSpace.NONE);
    totalsByConsumerId.put(hold.consumerId, total.add(hold.space, factor));
    totalsByConsumerId.remove(hold.consumerId, HeldSpace.NONE);
  }
}
