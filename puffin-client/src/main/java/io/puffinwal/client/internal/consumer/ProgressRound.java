package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.consumer.ChangeReporter.KnownEntry;
import io.puffinwal.client.internal.consumer.SegmentStateCall.Bounds;
import io.puffinwal.protocol.ConsumerSlots;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.ListSegmentStates;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * R26: finds, for every log of some slots, a state that includes all that was acknowledged before
 * the round. It reads the known open segments, and then lists the positions of the metadata logs.
 * If a log's position is still the known one, its segment was open throughout and bounds the log.
 * Any other log needs a query of its own. Not thread-safe.
 */
final class ProgressRound {
  /**
   * The listings take about this many round trips. Together they would be a burst on all voters, as
   * would the reads that follow them (journal/reader-bursts.md).
   */
  private static final int LISTING_STEP_COUNT = 16;

  private static final int MIN_PENDING_LISTING_COUNT = 4;

  private final ConsumerContext context;
  private final ClusterView cluster;
  private final Scope scope;
  private final Map<Integer, ProgressMark> markBySlot;
  private final Runnable onEnd;
  private final Map<QuorumLogId, Bounds> boundsBySegment = new HashMap<>();

  /** The logs that the listing has yet to show, with the entries whose segments are read. */
  private final Map<LogName, @Nullable KnownEntry> entryByUnlistedLog = new LinkedHashMap<>();

  /** {@code onEnd} runs when {@code markBySlot} has all logs. */
  ProgressRound(
      ConsumerContext context, Scope scope, Map<Integer, ProgressMark> markBySlot, Runnable onEnd) {
    this.context = context;
    this.scope = scope;
    this.markBySlot = markBySlot;
    this.onEnd = onEnd;
    cluster = context.cluster();
  }

  void start() {
    Map<Integer, List<QuorumLogId>> segmentIdsByPartition = new TreeMap<>();
    for (ProgressMark mark : markBySlot.values()) {
      for (FollowedLog log : mark.listFollowedLogs()) {
        KnownEntry known = log.getChanges().findKnownEntry();
        Segment segment = known == null ? null : known.entry().findOpenSegment();
        entryByUnlistedLog.put(log.getName(), known);
        if (segment != null) {
          segmentIdsByPartition
              .computeIfAbsent(segment.partition(), key -> new ArrayList<>())
              .add(segment.getId(log.getName()));
        }
      }
    }
    var countdown = new Countdown(1, this::listPositions);
    segmentIdsByPartition.forEach((partition, ids) -> readSegments(partition, ids, countdown));
    countdown.finishStep();
  }

  private void readSegments(int partition, List<QuorumLogId> segmentIds, Countdown countdown) {
    for (int start = 0; start < segmentIds.size(); start += ListSegmentStates.MAX_SEGMENT_COUNT) {
      int end = Math.min(segmentIds.size(), start + ListSegmentStates.MAX_SEGMENT_COUNT);
      var request = new ListSegmentStates(partition, getPrefix(), segmentIds.subList(start, end));
      Scope call = scope.createChild();
      countdown.addStep();
      call.addEndListener(countdown::finishStep);
      context
          .reads()
          .submitQuery(
              call, () -> new SegmentStateCall(cluster, call, request, boundsBySegment).start());
    }
  }

  private void listPositions() {
    int partitionCount = cluster.getState().partitions().size();
    List<Integer> partitions =
        markBySlot.keySet().stream()
            .flatMap(slot -> ConsumerSlots.streamPartitions(slot, partitionCount).boxed())
            .distinct()
            .toList();
    var countdown = new Countdown(partitions.size(), () -> finishListing(partitions.get(0)));
    Iterator<Integer> remaining = partitions.iterator();
    int pendingCount = Math.max(MIN_PENDING_LISTING_COUNT, partitions.size() / LISTING_STEP_COUNT);
    for (int count = 0; count < pendingCount; count++) {
      listNextPartition(remaining, countdown);
    }
  }

  private void listNextPartition(Iterator<Integer> partitions, Countdown countdown) {
    if (partitions.hasNext()) {
      Runnable onListed =
          () -> {
            listNextPartition(partitions, countdown);
            countdown.finishStep();
          };
      context
          .reads()
          .listPositions(scope, partitions.next(), getPrefix(), this::handlePosition, onListed);
    }
  }

  private void handlePosition(LogName log, @Nullable Position position) {
    ProgressMark mark = markBySlot.get(ConsumerSlots.computeSlot(log));
    if (mark == null || !context.consumer().holdsLog(log)) {
      return;
    }
    KnownEntry known = entryByUnlistedLog.remove(log);
    Segment segment = known == null ? null : known.entry().findOpenSegment();
    if (known != null && segment != null && known.position().equals(position)) {
      mark.addBoundedLog(
          log,
          known.entry(),
          segment,
          boundsBySegment.getOrDefault(segment.getId(log), Bounds.EMPTY));
    } else {
      mark.addChangedLog(log);
    }
  }

  /**
   * The listings omit deleted logs, whose records only a registered consumer must have committed.
   * Asking every partition in each round would cost more than the listings, so one is asked first.
   */
  private void finishListing(int partition) {
    List.copyOf(entryByUnlistedLog.keySet()).forEach(log -> handlePosition(log, null));
    CursorCall.refreshRegistry(
        cluster, scope, partition, () -> context.registration().confirmIfUnlisted(onEnd));
  }

  private String getPrefix() {
    return context.consumer().name().logPrefix();
  }
}
