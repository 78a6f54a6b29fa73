package io.puffinwal.server.hold;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.storage.MeasurementPrecision;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R26: tracks what each consumer holds, and expires one that holds too much of this node's disk or
 * replica limit. The cap keeps appends running behind a stopped consumer, but is off by default,
 * because that consumer loses records. An expiry cannot be undone, so only an exact {@link
 * HeldSpaceScan} causes one. See journal/consumer-cap.md. Not thread-safe.
 */
final class HoldCap {
  private static final Logger LOGGER = LoggerFactory.getLogger(HoldCap.class);
  private static final Duration MIN_SCAN_DELAY = Duration.ofMillis(200);

  /**
   * Without a cap, no expiry waits for a scan. Each segment costs a quorum read, and a consumer
   * that keeps up holds every recently truncated one; see journal/reader-bursts.md.
   */
  private static final Duration UNCAPPED_SCAN_DELAY_PER_SEGMENT = Duration.ofMillis(5);

  private static final Duration MAX_SCAN_DELAY = Duration.ofSeconds(5);

  /** An expiry that waits longer for the metadata store needs another exact scan. */
  private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(2);

  private final NodeContext context;
  private final DoubleSupplier maxShare;
  private final NavigableMap<QuorumLogId, HeldSegment> segmentsById = new TreeMap<>();

  /** The result of the last rounded scan. */
  private Map<List<Long>, HeldSpace> totalsByConsumerIds = Map.of();

  private boolean isScanning;
  private int pendingWriteCount;

  /** No consumer expires while {@code maxShare} supplies 0. */
  HoldCap(NodeContext context, DoubleSupplier maxShare) {
    this.context = context;
    this.maxShare = maxShare;
  }

  void addSegment(Replica segment) {
    segmentsById.compute(
        segment.getId(),
        (_, held) ->
            held != null && held.replica.equals(segment) ? held : new HeldSegment(segment));
    scheduleScan();
  }

  void removeSegment(Replica segment) {
    segmentsById.computeIfPresent(
        segment.getId(), (_, held) -> held.replica.equals(segment) ? null : held);
    if (segmentsById.isEmpty()) {
      setTotals(Map.of());
    }
  }

  /** Consumers may hold the same segments, so the sum of their totals is only an upper bound. */
  private void setTotals(Map<List<Long>, HeldSpace> totals) {
    totalsByConsumerIds = totals;
    long segmentCount = totals.values().stream().mapToLong(HeldSpace::segmentCount).sum();
    context.table().getLimit().setHeldSegmentCount(Math.min(segmentCount, segmentsById.size()));
  }

  /** Returns the total of each registered consumer as of the last scan, by name. */
  Map<String, HeldSpace> listTotals() {
    Map<String, HeldSpace> totals = new TreeMap<>();
    for (ConsumerRegistration consumer : listConsumers()) {
      totals.merge(consumer.name().name(), getTotal(totalsByConsumerIds, consumer), HeldSpace::add);
    }
    return totals;
  }

  private List<ConsumerRegistration> listConsumers() {
    return context.cluster().getState().consumers().registrations();
  }

  private static HeldSpace getTotal(
      Map<List<Long>, HeldSpace> totals, ConsumerRegistration consumer) {
    return totals.getOrDefault(consumer.ids(), HeldSpace.NONE);
  }

  private void scheduleScan() {
    if (!isScanning && !segmentsById.isEmpty()) {
      isScanning = true;
      context
          .loop()
          .schedule(
              computeScanDelayNanos(),
              () ->
                  new HeldSpaceScan(
                          context, segmentsById, MeasurementPrecision.ROUNDED, this::handleTotals)
                      .start());
    }
  }

  private long computeScanDelayNanos() {
    long segmentCount = maxShare.getAsDouble() > 0 ? 0 : segmentsById.size();
    return Math.clamp(
        segmentCount * UNCAPPED_SCAN_DELAY_PER_SEGMENT.toNanos(),
        MIN_SCAN_DELAY.toNanos(),
        MAX_SCAN_DELAY.toNanos());
  }

  private void handleTotals(Map<List<Long>, HeldSpace> totals) {
    setTotals(segmentsById.isEmpty() ? Map.of() : totals);
    if (pendingWriteCount == 0
        && listConsumers().stream().anyMatch(consumer -> exceedsCap(totals, consumer))) {
      new HeldSpaceScan(context, segmentsById, MeasurementPrecision.EXACT, this::handleExactTotals)
          .start();
    } else {
      finishScan();
    }
  }

  private void handleExactTotals(Map<List<Long>, HeldSpace> totals) {
    for (ConsumerRegistration consumer : listConsumers()) {
      if (exceedsCap(totals, consumer)) {
        expireConsumer(consumer, totals);
      }
    }
    finishScan();
  }

  private void finishScan() {
    isScanning = false;
    scheduleScan();
  }

  private boolean exceedsCap(Map<List<Long>, HeldSpace> totals, ConsumerRegistration consumer) {
    HeldSpace held = getTotal(totals, consumer);
    double share =
        Math.max(
            (double) held.sizeBytes() / context.store().getStatistics().capacityBytes(),
            (double) held.segmentCount() / context.table().getLimit().getMaxReplicaCount());
    return maxShare.getAsDouble() > 0
        && share > maxShare.getAsDouble()
        && !consumer.flags().isExemptFromCap();
  }

  /** The write may wait for the metadata store, while the consumer catches up or the cap rises. */
  private void expireConsumer(
      ConsumerRegistration consumer, Map<List<Long>, HeldSpace> exactTotals) {
    LOGGER.warn(
        "Expiring a consumer: consumer={} maxHeldShare={} {}",
        consumer.name().name(),
        maxShare.getAsDouble(),
        getTotal(exactTotals, consumer));
    long newId = context.loop().getRandom().nextLong(1, Long.MAX_VALUE);
    long measuredNanos = context.loop().getNanoTime();
    pendingWriteCount++;
    context
        .cluster()
        .update(
            state -> {
              ConsumerRegistration current = state.consumers().findById(consumer.getId());
              return current != null
                      && context.loop().getNanoTime() - measuredNanos <= MAX_RESULT_AGE.toNanos()
                      && exceedsCap(exactTotals, current)
                      && exceedsCap(totalsByConsumerIds, current)
                  ? state.withConsumers(state.consumers().expireConsumer(current.getId(), newId))
                  : state;
            },
            () -> pendingWriteCount--);
  }
}
