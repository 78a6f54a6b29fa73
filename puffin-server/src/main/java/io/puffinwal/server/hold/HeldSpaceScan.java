package io.puffinwal.server.hold;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.storage.MeasurementPrecision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the held segments, which sums what each consumer holds. Single use.
 *
 * <p>A rounded scan is periodic: it has a rate limit, and takes each segment's current truncation
 * index. An exact scan follows one, and keeps those indexes. Cursors and trim indexes only rise, so
 * a consumer held at least its total when the exact scan started.
 */
final class HeldSpaceScan {
  private static final int MAX_PENDING_LOG_COUNT = 16;

  /** A rounded scan visits 2,500 segments per second. */
  private static final Duration DELAY_PER_SEGMENT = Duration.ofNanos(400_000);

  private final NodeContext context;
  private final NavigableMap<QuorumLogId, HeldSegment> segmentsById;
  private final MeasurementPrecision precision;
  private final Consumer<Map<List<Long>, HeldSpace>> onTotals;
  private final Map<List<Long>, HeldSpace> totalsByConsumerIds = new HashMap<>();
  private @Nullable QuorumLogId lastId;
  private int workerCount = MAX_PENDING_LOG_COUNT;
  private long nextStartNanos;

  /** {@code onTotals} receives the totals by the ids of each consumer's registration. */
  HeldSpaceScan(
      NodeContext context,
      NavigableMap<QuorumLogId, HeldSegment> segmentsById,
      MeasurementPrecision precision,
      Consumer<Map<List<Long>, HeldSpace>> onTotals) {
    this.context = context;
    this.segmentsById = segmentsById;
    this.precision = precision;
    this.onTotals = onTotals;
    nextStartNanos = context.loop().getNanoTime();
  }

  void start() {
    for (int count = 0; count < MAX_PENDING_LOG_COUNT; count++) {
      measureNextLog();
    }
  }

  private void measureNextLog() {
    List<HeldSegment> segments = takeNextLog();
    if (segments.isEmpty()) {
      if (--workerCount == 0) {
        onTotals.accept(totalsByConsumerIds);
      }
    } else if (precision == MeasurementPrecision.EXACT) {
      measureLog(segments);
    } else {
      long nowNanos = context.loop().getNanoTime();
      long delayNanos =
          Math.max(0, nextStartNanos - nowNanos) + segments.size() * DELAY_PER_SEGMENT.toNanos();
      nextStartNanos = nowNanos + delayNanos;
      context
          .loop()
          .schedule(
              delayNanos,
              () -> {
                for (HeldSegment held : segments) {
                  held.truncationIndex = held.replica.getState().commit().truncationIndex();
                }
                measureLog(segments);
              });
    }
  }

  /** Returns the segments of the log after {@link #lastId}. Ids are ordered by name first. */
  private List<HeldSegment> takeNextLog() {
    List<HeldSegment> segments = new ArrayList<>();
    Iterator<HeldSegment> remaining =
        (lastId == null ? segmentsById : segmentsById.tailMap(lastId, false)).values().iterator();
    for (LogName name = null; remaining.hasNext(); ) {
      HeldSegment held = remaining.next();
      if (name != null && !name.equals(held.replica.getId().name())) {
        break;
      }
      lastId = held.replica.getId();
      name = lastId.name();
      segments.add(held);
    }
    return segments;
  }

  private void measureLog(List<HeldSegment> segments) {
    new HeldLogMeasurement(
            context,
            segments,
            precision,
            (consumer, space) -> totalsByConsumerIds.merge(consumer.ids(), space, HeldSpace::add),
            this::measureNextLog)
        .start();
  }
}
