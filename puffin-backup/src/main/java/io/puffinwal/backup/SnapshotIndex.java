package io.puffinwal.backup;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.puffinwal.restore.SourceLog;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshots of a restore, by the log that each belongs to. Thread-safe. */
final class SnapshotIndex {
  private final Map<String, List<RestoredSnapshot>> snapshotsBySubject;

  SnapshotIndex(List<RestoredSnapshot> snapshots) {
    snapshotsBySubject = snapshots.stream().collect(groupingBy(RestoredSnapshot::subject));
  }

  /** Returns the earliest snapshot of {@code log} that is outside its range, or null. */
  @Nullable RestoredSnapshot findSnapshotOutsideRange(SourceLog log) {
    return Stream.of(log.name(), LogSelection.computeDigest(log.name()))
        .flatMap(subject -> snapshotsBySubject.getOrDefault(subject, List.of()).stream())
        .filter(snapshot -> snapshot.isOutsideRange(log))
        .min(comparingLong(RestoredSnapshot::endSequence))
        .orElse(null);
  }
}
