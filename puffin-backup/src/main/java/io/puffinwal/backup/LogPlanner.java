package io.puffinwal.backup;

import static io.puffinwal.backup.format.LogVersion.MAX_CLOCK_ERROR_MILLIS;
import static java.util.Objects.requireNonNull;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the range and the cursors of each log of one shard at one time. Thread-safe. */
final class LogPlanner {
  /** Only a wrong clock or a long backlog dates a change this far after its upload's watermark. */
  private static final Duration MAX_CHANGE_DELAY = Duration.ofMinutes(10);

  /**
   * @param internalLogConsumerNames the consumers without a stored flag for internal logs whose
   *     cursor in this log proves that flag
   * @param hasFutureChange see {@link RestorePoint#listLogsWithFutureChanges}
   */
  record PlannedLog(
      SourceLog log,
      Map<String, Long> cursorsByConsumerName,
      Set<String> internalLogConsumerNames,
      boolean hasFutureChange) {}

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
    return planLog(name, null);
  }

  /**
   * Plans the log {@code name}. With {@code snapshot}, the log is truncated up to that snapshot at
   * most, whatever its own timestamps are.
   */
  PlannedLog planLog(String name, @Nullable RestoredSnapshot snapshot) throws IOException {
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
    long truncationPoint = findTruncationPoint(name, version, storedSequence, snapshot);
    Map<String, Long> cursors = new HashMap<>();
    Set<String> internalLogConsumerNames = new HashSet<>();
    var cursorFinder = new CursorFinder(name, storedSequence);
    for (StoredConsumer consumer : consumers) {
      if (consumer.holdsVersion(name, version)) {
        cursors.merge(consumer.name(), cursorFinder.findCursor(version, consumer), Math::min);
        if (!consumer.holdsLog(name) && hasSampledCursor(name, requireNonNull(version), consumer)) {
          internalLogConsumerNames.add(consumer.name());
        }
      }
    }
    long neededSequence = cursors.values().stream().reduce(truncationPoint, Math::min);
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
            Math.clamp(truncationPoint, range.firstSequence, range.endSequence),
            range.endSequence,
            isDeleted,
            last.epoch(),
            last.tokenOffset(),
            Math.min(timeMillis, tail.lastRecord().timestampMillis())),
        isDeleted ? Map.of() : cursors,
        internalLogConsumerNames,
        hasFutureChange(name));
  }

  /** Returns the snapshot in {@code log}, or null if that is not the snapshot log of a group. */
  @Nullable RestoredSnapshot readSnapshot(SourceLog log) throws IOException {
    if (!LogSelection.isSnapshotLog(log.name()) || log.isDeleted()) {
      return null;
    }
    long storedEndSequence = requireNonNull(tails.get(log.name())).getEndSequence();
    return RestoredSnapshot.readSnapshot(
        view, log, /* hasSuccessor= */ log.endSequence() < storedEndSequence);
  }

  /**
   * Returns the last truncation point up to {@code version} whose cause the restore has. Without a
   * {@code snapshot}, a truncation is postponed if the restore omits the last record that it has
   * removed, or the first that it has kept, which is its cause in a log of snapshots.
   */
  private long findTruncationPoint(
      String name,
      @Nullable LogVersion version,
      long storedSequence,
      @Nullable RestoredSnapshot snapshot)
      throws IOException {
    long point = getTruncationPoint(version);
    if (point <= storedSequence
        || requireNonNull(version).isDeleted()
        || (snapshot == null && !isTruncationPostponed(name, point))) {
      return point;
    }
    long creationSequence =
        view.listDeletions(name, storedSequence, lastUploadNumber).stream()
            .mapToLong(LogVersion::truncationPoint)
            .filter(sequence -> sequence <= point)
            .reduce(storedSequence, Math::max);
    if (snapshot != null) {
      return Math.clamp(snapshot.endSequence(), creationSequence, point);
    }
    long omittedSequence = view.findSequenceAfter(name, creationSequence, timeMillis);
    LogVersion earlier =
        view.findVersionBefore(name, later -> later.truncationPoint() >= omittedSequence);
    return Math.clamp(getTruncationPoint(earlier), creationSequence, point);
  }

  private boolean isTruncationPostponed(String name, long point) throws IOException {
    long omittedSequence = view.findSequenceAfter(name, point - 1, timeMillis);
    if (omittedSequence != point) {
      return omittedSequence < point;
    }
    // A consumer can receive a truncation before the record that it has kept. If that record
    // existed then, it precedes the first progress after the truncation's observation.
    LogVersion truncation = view.findTruncation(name, point);
    long maxUploadNumber =
        Math.max(
            truncation.uploadNumber(),
            view.findUploadNumber(truncation.timeMillis() - 2 * MAX_CLOCK_ERROR_MILLIS));
    try {
      return view.readRecord(name, point).uploadNumber() <= maxUploadNumber;
    } catch (DamagedObjectException e) {
      // The record follows the restored range, so its loss must not fail the restore.
      return true;
    }
  }

  /** Release 0.4.0 also gave a consumer without internal logs a cursor at each deletion of one. */
  private boolean hasSampledCursor(String name, LogVersion version, StoredConsumer consumer)
      throws IOException {
    long cursor = requireNonNull(version.cursors().get(consumer.id()));
    return view.listDeletions(name, cursor - 1, lastUploadNumber).stream()
        .noneMatch(deletion -> version.hasCursorOfDeletion(consumer.id(), deletion));
  }

  /** Restores a log that was created later as deleted at sequence 0, which fences its tokens. */
  private static PlannedLog planLaterLog(String name, LogVersion last) {
    return new PlannedLog(
        new SourceLog(name, 0, 0, 0, /* isDeleted= */ true, last.epoch(), last.tokenOffset(), 0),
        Map.of(),
        Set.of(),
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

  /** Finds the cursors in one log. It visits each registration time once. Not thread-safe. */
  private final class CursorFinder {
    private final String name;
    private final long storedSequence;
    private final Map<Long, Long> keptSequencesByMillis = new HashMap<>();

    CursorFinder(String name, long storedSequence) {
      this.name = name;
      this.storedSequence = storedSequence;
    }

    /** Returns a sequence at or before the cursor of {@code consumer} in {@code version}. */
    long findCursor(@Nullable LogVersion version, StoredConsumer consumer) throws IOException {
      if (version == null) {
        return 0;
      }
      Long sample = version.cursors().get(consumer.id());
      return sample != null
          ? sample
          : findKeptSequence(Math.min(consumer.absenceMillis(), timeMillis));
    }

    /**
     * Returns the first record that the log had kept at {@code absenceMillis}: its truncation
     * point, or what an earlier consumer held. The chain of earlier consumers can exceed the depth
     * of the call stack.
     */
    private long findKeptSequence(long absenceMillis) throws IOException {
      var pendingTimes = new TreeSet<>(List.of(absenceMillis));
      while (!keptSequencesByMillis.containsKey(absenceMillis)) {
        long keptMillis = pendingTimes.first();
        LogVersion version = findVersion(name, keptMillis);
        long sequence = getTruncationPoint(version);
        if (version != null && sequence > storedSequence) {
          for (StoredConsumer other : listConsumersAround(keptMillis)) {
            if (other.absenceMillis() < keptMillis && other.holdsVersion(name, version)) {
              Long cursor =
                  version
                      .cursors()
                      .getOrDefault(other.id(), keptSequencesByMillis.get(other.absenceMillis()));
              if (cursor == null) {
                pendingTimes.add(other.absenceMillis());
              } else {
                sequence = Math.min(sequence, cursor);
              }
            }
          }
        }
        if (pendingTimes.first() == keptMillis) {
          keptSequencesByMillis.put(pendingTimes.removeFirst(), sequence);
        }
      }
      return requireNonNull(keptSequencesByMillis.get(absenceMillis));
    }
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
