package io.puffinwal.server.hold;

import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.ReplicaTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R26: expires a consumer that holds too much of this node's disk or replica limit. The cap keeps
 * appends running behind a stopped consumer, but is off by default, because that consumer loses
 * records. Set it where consumers can be rebuilt; see journal/consumer-cap.md. Not thread-safe.
 */
final class HoldCap {
  private static final Logger LOGGER = LoggerFactory.getLogger(HoldCap.class);

  private final NodeContext context;
  private final HeldSpaceTable heldSpace;
  private boolean isWriting;

  HoldCap(NodeContext context, HeldSpaceTable heldSpace) {
    this.context = context;
    this.heldSpace = heldSpace;
  }

  /** Does nothing if {@code maxShare} is 0. */
  void enforceCap(double maxShare) {
    if (maxShare > 0 && !isWriting) {
      context.cluster().getState().consumers().registrations().stream()
          .filter(consumer -> computeShare(consumer) > maxShare)
          .findFirst()
          .ifPresent(consumer -> expireConsumer(consumer, maxShare));
    }
  }

  private double computeShare(ConsumerRegistration consumer) {
    HeldSpace held = heldSpace.getTotal(consumer);
    ReplicaTable table = context.table();
    return Math.max(
        (double) held.sizeBytes() / context.store().getStatistics().capacityBytes(),
        table.getLimit().getUsedRatio() * held.segmentCount() / (table.getReplicaCount() + 1));
  }

  /** The write may wait for the metadata store, so it checks again what the consumer holds. */
  private void expireConsumer(ConsumerRegistration consumer, double maxShare) {
    LOGGER.warn(
        "Expiring a consumer: consumer={} maxHeldShare={} {}",
        consumer.name().name(),
        maxShare,
        heldSpace.getTotal(consumer));
    long newId = context.loop().getRandom().nextLong(1, Long.MAX_VALUE);
    isWriting = true;
    context
        .cluster()
        .update(
            state ->
                computeShare(consumer) > maxShare
                    ? state.withConsumers(state.consumers().expireConsumer(consumer.getId(), newId))
                    : state,
            () -> isWriting = false);
  }
}
