package io.puffinwal.backup;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.puffinwal.ownership.internal.group.SnapshotLogNames;
import io.puffinwal.ownership.internal.group.SnapshotLogNames.Abbreviation;
import io.puffinwal.restore.SourceLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshots of a restore, by the log that each belongs to. Thread-safe. */
final class SnapshotIndex {
  private final Map<String, List<RestoredSnapshot>> snapshotsBySubject;
  private final Map<String, Map<String, RestoredSnapshot>> snapshotsByDigestAndGroup =
      new HashMap<>();

  SnapshotIndex(List<RestoredSnapshot> snapshots) {
    snapshotsBySubject =
        snapshots.stream()
            .collect(groupingBy(snapshot -> LogSelection.getSubject(snapshot.snapshotLogName())));
    for (RestoredSnapshot snapshot : snapshots) {
      Abbreviation abbreviation = SnapshotLogNames.parseAbbreviation(snapshot.snapshotLogName());
      if (abbreviation != null) {
        snapshotsByDigestAndGroup
            .computeIfAbsent(abbreviation.digest(), _ -> new HashMap<>())
            .merge(abbreviation.groupName(), snapshot, RestoredSnapshot::mergeSnapshot);
      }
    }
  }

  /** Returns the earliest snapshot of {@code log} that is outside its range, or null. */
  @Nullable RestoredSnapshot findSnapshotOutsideRange(SourceLog log) {
    String digest = SnapshotLogNames.computeDigest(log.name());
    return Stream.concat(
            snapshotsBySubject.getOrDefault(log.name(), List.of()).stream(),
            snapshotsByDigestAndGroup.getOrDefault(digest, Map.of()).values().stream())
        .filter(snapshot -> snapshot.isOutsideRange(log))
        .min(comparingLong(RestoredSnapshot::endSequence))
        .orElse(null);
  }
}
