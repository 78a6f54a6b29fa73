package io.puffinwal.server.admin;

import io.puffinwal.protocol.message.SegmentUsagePage;
import io.puffinwal.server.admin.UsageSample.Observation;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The usage of the logs that have segments, sorted by name.
 *
 * @param unavailablePartitionCount partitions without a reachable voter, whose segments are omitted
 */
public record UsageReport(List<LogUsage> logs, int unavailablePartitionCount) {
  /** Takes the sizes from {@code second}, and the rates from its difference to {@code first}. */
  static UsageReport fromSamples(UsageSample first, UsageSample second) {
    Map<String, LogUsage> usageByName = new LinkedHashMap<>();
    second.getObservations().values().stream()
        .sorted(Comparator.comparing(observation -> observation.entry().id()))
        .map(observation -> computeSegmentUsage(first, second, observation))
        .forEachOrdered(usage -> usageByName.merge(usage.name(), usage, LogUsage::addSegment));
    return new UsageReport(List.copyOf(usageByName.values()), second.countUnavailablePartitions());
  }

  private static LogUsage computeSegmentUsage(
      UsageSample first, UsageSample second, Observation current) {
    SegmentUsagePage.Entry entry = current.entry();
    long retainedCount = entry.endIndex() - entry.trimIndex();
    long addedCount = entry.endIndex();
    double addedBytes = countStoredBytes(entry);
    Long startNanos = first.findTimeNanos(entry.id().partition());
    Observation previous = first.getObservations().get(entry.id());
    if (previous != null) {
      startNanos = previous.timeNanos();
      addedCount -= previous.entry().endIndex();
      // The counters of two nodes have different origins, and repair raises them too.
      boolean isComparable =
          previous.nodeId().equals(current.nodeId())
              && previous.missingRecordCount() == 0
              && current.missingRecordCount() == 0;
      addedBytes =
          isComparable
              ? addedBytes - countStoredBytes(previous.entry())
              : (double) entry.retainedBytes() * addedCount / Math.max(1, retainedCount);
    }
    double perSecondFactor =
        startNanos == null || addedCount <= 0
            ? 0
            : 1e9 / Math.max(1, current.timeNanos() - startNanos);
    SegmentUsagePage.Entry entryWithWriter = second.selectEntryWithWriter(entry);
    return new LogUsage(
        entry.id().name().toString(),
        entry.retainedBytes(),
        retainedCount,
        Math.max(0, addedBytes) * perSecondFactor,
        Math.max(0, addedCount) * perSecondFactor,
        entry.limitBytes(),
        entry.isRefusing(),
        entryWithWriter.writerPrincipal(),
        entryWithWriter.writerHost());
  }

  private static double countStoredBytes(SegmentUsagePage.Entry entry) {
    return (double) entry.retainedBytes() + entry.discardedBytes();
  }
}
