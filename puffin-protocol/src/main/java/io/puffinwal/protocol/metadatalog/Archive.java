package io.puffinwal.protocol.metadatalog;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * R27: a reference to the closed segments and the ranges of the epochs from {@code firstEpoch} to
 * {@code lastEpoch}. They are the only record of a quorum log in the metadata log's partition.
 *
 * @param epoch the epoch whose opener wrote the archive
 * @param expirySeconds the latest expiry of its ranges
 */
@RecordBuilder
public record Archive(
    long epoch,
    int ordinal,
    long firstEpoch,
    long lastEpoch,
    long startSequence,
    long endSequence,
    int segmentCount,
    int rangeCount,
    long expirySeconds)
    implements ArchiveBuilder.With {

  /** The committed position of every archive's quorum log. */
  public Position getCommit() {
    return new Position(epoch, 1);
  }

  /** The segments and ranges of an archive, in ascending order. At least one list has an item. */
  public record Content(List<Segment> segments, List<EpochHistory.Range> ranges) {
    /**
     * Returns the reference to this content in the archive of {@code epoch} and {@code ordinal}.
     */
    public Archive createReference(long epoch, int ordinal) {
      List<EpochHistory.Range> items = new ArrayList<>(ranges);
      for (Segment segment : segments) {
        items.add(
            new EpochHistory.Range(
                segment.epoch(), segment.startSequence(), segment.endSequence()));
      }
      return new Archive(
          epoch,
          ordinal,
          items.stream().mapToLong(EpochHistory.Range::epoch).min().orElseThrow(),
          items.stream().mapToLong(EpochHistory.Range::epoch).max().orElseThrow(),
          items.stream().mapToLong(EpochHistory.Range::startSequence).min().orElseThrow(),
          items.stream().mapToLong(EpochHistory.Range::endSequence).max().orElseThrow(),
          segments.size(),
          ranges.size(),
          items.stream().mapToLong(EpochHistory.Range::expirySeconds).max().orElseThrow());
    }

    public int countItems() {
      return segments.size() + ranges.size();
    }
  }

  public QuorumLogId getId(QuorumLogId metadataLogId) {
    return new QuorumLogId(metadataLogId.name(), metadataLogId.partition(), epoch, ordinal);
  }

  public int countItems() {
    return segmentCount + rangeCount;
  }

  public boolean containsEpoch(long queriedEpoch) {
    return firstEpoch <= queriedEpoch && queriedEpoch <= lastEpoch;
  }

  public boolean containsSequence(long sequence) {
    return startSequence <= sequence && sequence < endSequence;
  }

  /** Returns true if it lists a segment that may have records from {@code sequence} on. */
  public boolean hasSegmentsFrom(long sequence) {
    return segmentCount > 0 && endSequence > sequence;
  }
}
