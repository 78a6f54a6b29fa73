package io.puffinwal.cli.node;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Opening;
import java.util.List;
import java.util.stream.Stream;

/**
 * R22: recognizes an unlisted segment whose metadata entry was on a disk that an operator has given
 * up. The log has then continued without that segment, and may have granted its epoch again.
 */
final class ForeignSegments {
  private ForeignSegments() {}

  /**
   * Returns true if {@code state} of the unlisted segment {@code id} has committed records that
   * cannot be released records of the history of {@code entry}.
   */
  static boolean isForeign(
      QuorumLogId id, ReplicaState state, MetadataEntry entry, long releasedSequence) {
    EpochHistory history = entry.history();
    if (state.commit().end() <= state.trimIndex()
        || id.epoch() < history.oldestResolvableEpoch()
        || entry.findArchive(archive -> archive.containsEpoch(id.epoch())) != null) {
      return false;
    }
    var current =
        new EpochHistory.Range(
            entry.epoch(), entry.epochStartSequence(), Long.MAX_VALUE, 0, entry.opening());
    List<EpochHistory.Range> ranges =
        Stream.concat(history.ranges().stream(), Stream.of(current)).toList();
    return ranges.stream()
        .filter(range -> range.epoch() == id.epoch())
        .noneMatch(
            range ->
                Math.min(range.endSequence(), releasedSequence) - range.startSequence()
                        >= state.commit().end()
                    && !precedesOpening(state, range.opening(), ranges));
  }

  /** Imported records precede every opening of their log, so that proves nothing. */
  private static boolean precedesOpening(
      ReplicaState state, Opening opening, List<EpochHistory.Range> ranges) {
    long timestampMillis = state.maxTimestampMillis();
    return timestampMillis < opening.timeMillis()
        && ranges.stream()
            .map(EpochHistory.Range::opening)
            .anyMatch(earlier -> earlier.isKnown() && earlier.timeMillis() <= timestampMillis);
  }
}
