package io.puffinwal.backup;

import static io.puffinwal.backup.format.LogVersion.MAX_CLOCK_ERROR_MILLIS;
import static java.util.Objects.requireNonNull;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the range and the cursors of each log of one shard at one time. Thread-safe. */
final class LogPlanner {
  /** Only a wrong clock or a long backlog dates a change this far after its upload's watermark. */
  private static final Duration MAX_CHANGE_DELAY = Duration.ofMinutes(10);

  /** {@code hasFutureChange} is explained at {@link RestorePoint#listLogsWithFutureChanges}. */
  record PlannedLog(
      SourceLog log, Map<String, Long> cursorsByConsumerName, boolean hasFutureChange) {}

  private record Range(long firstSequence, long endSequence) {}

  private final ShardView view;
  private final long timeMillis;
  private final Collection<StoredConsumer> consumers;

  /** The first upload that reaches the time. No later one counts for a version at that time. */
  private final long lastUploadNumber;

  private final long lastWatermarkMillis;
  private final Map<String, LogTail> tails;
  private final Map<String, LogVersion> versionsAfterGap;

  LogPlanner(ShardView view, long timeMillis, Collection<StoredConsumer> consumers)
      throws IOException {
    this.view = view;
    this.timeMillis = timeMillis;
    this.consumers = consumers;
    tails = view.readLastTails();
    versionsAfterGap = view.readVersionsAfterGap();
    lastUploadNumber = view.findUploadNumber(timeMillis);
    lastWatermarkMillis = view.findUploadsAround(timeMillis).getLast().watermarkMillis();
  }

  /** Returns the names of all logs, including those that only the uploads after a gap have. */
  Set<String> listLogNames() {
    Set<String> names = new TreeSet<>(tails.keySet());
    names.addAll(versionsAfterGap.keySet());
    return names;
  }

  PlannedLog planLog(String name) throws IOException {
    LogTail tail = tails.get(name);
    // Tokens that were granted after the time stay fenced too.
    LogVersion last =
        versionsAfterGap.containsKey(name)
            ? versionsAfterGap.get(name)
            : requireNonNull(tail).version();
    if (tail == null) {
      return planLaterLog(name, last);
    }
    long storedSequence = view.getFirstSequence(name, tail);
    LogVersion version = findVersion(name, timeMillis);
    Map<String, Long> cursors = new HashMap<>();
    for (StoredConsumer consumer : consumers) {
      if (consumer.holdsVersion(name, version)) {
        cursors.merge(consumer.name(), findCursor(name, version, consumer), Math::min);
      }
    }
    long neededSequence = cursors.values().stream().reduce(getTruncationPoint(version), Math::min);
    Range range = findRange(name, tail, Math.max(storedSequence, neededSequence));
    if (version == null && range.endSequence == storedSequence) {
      return planLaterLog(name, last);
    }
    // The records of a log that was created again can be dated before that version.
    boolean isDeleted =
        version != null && version.isDeleted() && range.firstSequence == range.endSequence;
    cursors.replaceAll((_, cursor) -> Math.clamp(cursor, range.firstSequence, range.endSequence));
    return new PlannedLog(
        new SourceLog(
            name,
            range.firstSequence,
            Math.clamp(getTruncationPoint(version), range.firstSequence, range.endSequence),
            range.endSequence,
            isDeleted,
            last.epoch(),
            last.tokenOffset(),
            Math.min(timeMillis, tail.lastRecord().timestampMillis())),
        isDeleted ? Map.of() : cursors,
        hasFutureChange(name));
  }

  /** Restores a log that was created later as deleted at sequence 0, which fences its tokens. */
  private static PlannedLog planLaterLog(String name, LogVersion last) {
    return new PlannedLog(
        new SourceLog(name, 0, 0, 0, /* isDeleted= */ true, last.epoch(), last.tokenOffset(), 0),
        Map.of(),
        /* hasFutureChange= */ false);
  }

  /**
   * Returns the records from {@code neededSequence} on that are dated at most at the time.
   * Timestamps ascend only within one creation of a log, so a deletion can raise the start.
   */
  private Range findRange(String name, LogTail tail, long neededSequence) throws IOException {
    List<LogVersion> deletions = view.listDeletions(name, neededSequence, lastUploadNumber);
    // R26: every consumer had passed the records of a deletion.
    long firstSequence =
        deletions.stream()
            .filter(deletion -> deletion.timeMillis() <= timeMillis)
            .mapToLong(LogVersion::truncationPoint)
            .reduce(neededSequence, Math::max);
    Range range = findRangeFrom(name, tail, firstSequence);
    for (LogVersion deletion : deletions) {
      if (deletion.truncationPoint() > range.endSequence) {
        Range next = findRangeFrom(name, tail, deletion.truncationPoint());
        if (next.endSequence > next.firstSequence
            && mayHaveHappened(name, deletion, range.endSequence)) {
          range = next;
        }
      }
    }
    return range;
  }

  private Range findRangeFrom(String name, LogTail tail, long firstSequence) throws IOException {
    long endSequence = view.findSequenceAfter(name, firstSequence, timeMillis);
    return new Range(firstSequence, Math.clamp(endSequence, firstSequence, tail.getEndSequence()));
  }

  /**
   * Returns false if the deleted records from {@code startSequence} on prove that {@code deletion}
   * followed the time. The next creation then has imported records, which keep old timestamps.
   */
  private boolean mayHaveHappened(String name, LogVersion deletion, long startSequence)
      throws IOException {
    long endSequence = deletion.truncationPoint();
    return view.findSequenceAfter(name, startSequence, timeMillis + 2 * MAX_CLOCK_ERROR_MILLIS)
            >= endSequence
        // A record from the future proves nothing. Release 0.4.0 gave the deletion its timestamp.
        || view.findSequenceAfter(name, startSequence, deletion.timeMillis() - 1) < endSequence;
  }

  /**
   * Returns a sequence at or before the cursor of {@code consumer} in {@code version}. Without a
   * sample, that is the first record that the log had kept before the consumer's registration: its
   * truncation point, or what an earlier consumer held.
   */
  private long findCursor(String name, @Nullable LogVersion version, StoredConsumer consumer)
      throws IOException {
    if (version == null) {
      return 0;
    }
    Long sample = version.cursors().get(consumer.id());
    if (sample != null) {
      return sample;
    }
    long absenceMillis = Math.min(consumer.absenceMillis(), timeMillis);
    LogVersion earlier = findVersion(name, absenceMillis);
    long cursor = getTruncationPoint(earlier);
    if (cursor > 0) {
      for (StoredConsumer other : listConsumersAround(absenceMillis)) {
        if (other.absenceMillis() < absenceMillis && other.holdsVersion(name, earlier)) {
          cursor = Math.min(cursor, findCursor(name, earlier, other));
        }
      }
    }
    return cursor;
  }

  private List<StoredConsumer> listConsumersAround(long absenceMillis) throws IOException {
    return view.findUploadsAround(absenceMillis).stream()
        .map(UploadSummary::consumers)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private boolean hasFutureChange(String name) throws IOException {
    LogVersion stored = findVersion(name, Long.MAX_VALUE);
    return stored != null
        && stored.timeMillis() > lastWatermarkMillis + MAX_CHANGE_DELAY.toMillis();
  }

  private @Nullable LogVersion findVersion(String name, long versionMillis) throws IOException {
    return view.findVersion(name, versionMillis, lastUploadNumber);
  }

  private static long getTruncationPoint(@Nullable LogVersion version) {
    return version == null ? 0 : version.truncationPoint();
  }
}
