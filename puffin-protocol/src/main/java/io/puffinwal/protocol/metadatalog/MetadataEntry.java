package io.puffinwal.protocol.metadatalog;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.LogPosition;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A full snapshot of a log's metadata. Immutable.
 *
 * <p>Invariants: the segments, with those in the archives, ascend and cover [retainedSequence, end
 * of the log) without gaps. The last one is open and belongs to {@code epoch}, unless the log is
 * deleted; then all are closed and the truncation point is the end. The ends of closed segments are
 * final even if the entry never commits, but {@code truncationPoint} and {@code isDeleted} are not.
 *
 * @param epoch the epoch that wrote the entry
 * @param epochStartSequence the end that this epoch's open settled
 * @param truncationPoint a lower bound; the open segment's position may raise it (R14)
 * @param committedTruncationPoint a truncation point that was committed before this entry. It
 *     includes the truncation of every marker that has closed a segment
 * @param retainedSequence the records below it are released, and their segments may be deleted
 *     (R26). Nodes may have released later ones too
 * @param opening known if and only if {@code epoch} writes timestamps
 * @param maxTimestampMillis R28: no record of a closed segment has a greater timestamp
 * @param history the epochs before {@code epoch}
 * @param boundaries R26: ascending, with one for each history number above 0 under which the log
 *     was opened. They are never archived or forgotten
 * @param tokenOffset R13: the number of epochs that opens without a token have used or skipped
 *     since a restore, or 0. See {@link #translateToken}
 * @param hasBatches R30: true from before the first batch is sent on, also in all later epochs
 */
@RecordBuilder
public record MetadataEntry(
    long epoch,
    long epochStartSequence,
    long truncationPoint,
    long committedTruncationPoint,
    long retainedSequence,
    boolean isDeleted,
    List<Segment> segments,
    Opening opening,
    long maxTimestampMillis,
    EpochHistory history,
    List<HistoryBoundary> boundaries,
    long tokenOffset,
    boolean hasBatches,
    Creation creation)
    implements MetadataEntryBuilder.With {

  /** Stands for the entry of a log that was never created. */
  public static final MetadataEntry NONE =
      new MetadataEntry(
          0,
          0,
          0,
          0,
          0,
          true,
          List.of(),
          Opening.UNKNOWN,
          0,
          EpochHistory.EMPTY,
          List.of(),
          0,
          false,
          Creation.FIRST);

  /** Returns the segment that receives appends, or null if the log is deleted. */
  public @Nullable Segment findOpenSegment() {
    return isDeleted ? null : segments.get(segments.size() - 1);
  }

  /**
   * R13: returns the epoch of an open with the fencing token {@code token}. Skipped epochs do not
   * count, so that they refuse no token. A token from {@link Reservation#MIN_SKIP_EPOCH} on is an
   * epoch itself, because the application may have derived it from one.
   */
  public long translateToken(long token) {
    return token < Reservation.MIN_SKIP_EPOCH && token <= Long.MAX_VALUE - tokenOffset
        ? tokenOffset + token
        : token;
  }

  /** Returns the end of the records that this entry alone proves to be committed. */
  public long getKnownEndSequence() {
    Segment openSegment = findOpenSegment();
    return Math.max(truncationPoint, openSegment == null ? 0 : openSegment.startSequence());
  }

  /**
   * Returns the segment that holds or would hold {@code sequence}, or null if none is listed or its
   * archive is not loaded.
   */
  public @Nullable Segment findSegment(long sequence) {
    for (int index = segments.size() - 1; index >= 0; index--) {
      Segment segment = segments.get(index);
      if (segment.startSequence() <= sequence) {
        return segment.isClosed() && sequence >= segment.endSequence() ? null : segment;
      }
    }
    return null;
  }

  /**
   * Returns the epoch that holds or would hold {@code sequence}, or 0 if its range is forgotten or
   * its archive is not loaded.
   */
  public long findEpoch(long sequence) {
    return sequence >= epochStartSequence
        ? epoch
        : history.ranges().stream()
            .filter(range -> range.contains(sequence))
            .mapToLong(EpochHistory.Range::epoch)
            .findFirst()
            .orElse(0);
  }

  /** Returns true if this entry and {@code other} name different opens for {@code sequence}. */
  public boolean hasOtherOpening(MetadataEntry other, long sequence) {
    Opening own = findOpening(sequence);
    Opening others = other.findOpening(sequence);
    return own.isKnown() && others.isKnown() && !own.equals(others);
  }

  private Opening findOpening(long sequence) {
    return sequence >= epochStartSequence
        ? opening
        : history.ranges().stream()
            .filter(range -> range.contains(sequence))
            .map(EpochHistory.Range::opening)
            .findFirst()
            .orElse(Opening.UNKNOWN);
  }

  /**
   * R13, for a committed entry: returns the sequences that {@code queriedEpoch} committed, which
   * may be none, or null if that is not final yet.
   */
  public EpochHistory.@Nullable Range findFinalRange(long queriedEpoch) {
    if (queriedEpoch >= epoch) {
      return queriedEpoch == epoch && isDeleted
          ? new EpochHistory.Range(epoch, epochStartSequence, truncationPoint)
          : null;
    }
    EpochHistory.Range range = history.findRange(queriedEpoch);
    return range != null ? range : new EpochHistory.Range(queriedEpoch, 0, 0);
  }

  /**
   * R9: returns the first entry of {@code newEpoch}, whose recovery settled {@code endSequence}.
   */
  public MetadataEntry startEpoch(long newEpoch, long ownerId, long endSequence, int partition) {
    return startEpoch(newEpoch, ownerId, endSequence, newEpoch, partition, Opening.UNKNOWN);
  }

  /** The same, for an open segment whose end was committed in {@code closingEpoch}. */
  public MetadataEntry startEpoch(
      long newEpoch,
      long ownerId,
      long endSequence,
      long closingEpoch,
      int partition,
      Opening newOpening) {
    List<Segment> newSegments = closeSegments(endSequence, closingEpoch);
    newSegments.add(
        Segment.createFirst(newEpoch, ownerId, partition, endSequence, newOpening.isKnown()));
    return new MetadataEntry(
        newEpoch,
        endSequence,
        truncationPoint,
        committedTruncationPoint,
        retainedSequence,
        false,
        List.copyOf(newSegments),
        newOpening,
        maxTimestampMillis,
        history.addEpoch(epoch, epochStartSequence, endSequence, opening),
        boundaries,
        tokenOffset,
        hasBatches,
        creation);
  }

  /**
   * R26: adds the boundary of {@code historyNumber} to the first entry of an epoch, which derives
   * from {@code previous}, unless the log has reached that number.
   */
  public MetadataEntry startHistory(long historyNumber, MetadataEntry previous) {
    return addBoundary(historyNumber, epochStartSequence, previous);
  }

  /**
   * R26: adds the boundary of {@code historyNumber} at {@code startSequence}, where the owner's
   * recovery has started a segment, unless the log has reached that number. The owner cannot tell
   * whether a successor is lost, whose records had the same sequences under the earlier number.
   */
  public MetadataEntry continueUnderHistory(long historyNumber, long startSequence) {
    return addBoundary(historyNumber, startSequence, this);
  }

  private MetadataEntry addBoundary(
      long historyNumber, long startSequence, MetadataEntry previous) {
    if (historyNumber <= getHistoryNumber()) {
      return this;
    }
    var boundary =
        new HistoryBoundary(
            historyNumber, epoch, startSequence, previous.epoch, previous.epochStartSequence);
    return withBoundaries(Stream.concat(boundaries.stream(), Stream.of(boundary)).toList());
  }

  /** Returns the history number of this entry's last segment. */
  public long getHistoryNumber() {
    return findHistoryNumber(Long.MAX_VALUE);
  }

  /** Returns the history number of the epoch that holds or would hold {@code sequence}. */
  public long findHistoryNumber(long sequence) {
    for (int index = boundaries.size() - 1; index >= 0; index--) {
      if (boundaries.get(index).startSequence() <= sequence) {
        return boundaries.get(index).historyNumber();
      }
    }
    return 0;
  }

  /** Returns the position after this log's records below {@code sequence}. */
  public LogPosition findPosition(long sequence) {
    return new LogPosition(findHistoryNumber(sequence - 1), findEpoch(sequence - 1), sequence);
  }

  /**
   * Returns false if the log has lost a record before {@code position}. This entry must have been
   * read after the last of those was committed: an older one may return false without a loss.
   */
  public boolean containsPosition(LogPosition position) {
    return findCommonEnd(position) == position.sequence();
  }

  /** Returns {@code position}, or the one at its {@link #findCommonEnd} if records are lost. */
  public LogPosition rewindPosition(LogPosition position) {
    return containsPosition(position) ? position : findPosition(findCommonEnd(position));
  }

  /**
   * R26: returns a sequence below which this log has the records that a reader at {@code position}
   * has read. It is the position's own sequence unless records are lost or this entry is older.
   */
  public long findCommonEnd(LogPosition position) {
    long historyNumber = 0;
    long firstEpoch = 0;
    long firstSequence = 0;
    long lastEpoch = epoch;
    long lastStartSequence = epochStartSequence;
    long endSequence = Long.MAX_VALUE;
    for (HistoryBoundary boundary : boundaries) {
      if (boundary.historyNumber() > position.historyNumber()) {
        lastEpoch = boundary.previousEpoch();
        lastStartSequence = boundary.previousStartSequence();
        endSequence = boundary.startSequence();
        break;
      }
      historyNumber = boundary.historyNumber();
      firstEpoch = boundary.epoch();
      firstSequence = boundary.startSequence();
    }
    if (historyNumber != position.historyNumber()
        || (position.epoch() > 0 && position.epoch() < firstEpoch)) {
      // The open that started the reader's history is lost, and with it the point of divergence.
      return 0;
    }
    if (position.matchesEpoch(lastEpoch)) {
      return Math.min(position.sequence(), endSequence);
    }
    // A lost open may have discarded uncommitted records of lastEpoch that the log has kept.
    long commonEnd = Math.min(position.sequence(), lastStartSequence);
    return position.epoch() < lastEpoch && commonEnd > firstSequence
        ? limitToEpoch(commonEnd, position)
        : commonEnd;
  }

  /**
   * A loss that no history number has marked leaves no boundary. It still shows while the entry
   * lists another epoch than that of {@code position} for the record before {@code sequence}.
   */
  private long limitToEpoch(long sequence, LogPosition position) {
    long listedEpoch = findEpoch(sequence - 1);
    if (listedEpoch == LogPosition.UNKNOWN_EPOCH || position.matchesEpoch(listedEpoch)) {
      return sequence;
    }
    return history.ranges().stream()
        .filter(range -> position.matchesEpoch(range.epoch()) && range.endSequence() < sequence)
        .mapToLong(EpochHistory.Range::endSequence)
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns a position of the same records under this entry's history number, which is greater than
   * every position of an earlier number. Returns {@code position} if it has that number or is lost.
   */
  public LogPosition renumberPosition(LogPosition position) {
    if (position.historyNumber() >= getHistoryNumber() || !containsPosition(position)) {
      return position;
    }
    HistoryBoundary last = boundaries.get(boundaries.size() - 1);
    return new LogPosition(last.historyNumber(), last.epoch(), position.sequence());
  }

  /**
   * Like {@link #findCommonEnd}, if this entry may be older than {@code position}. Only a later
   * history number proves that it is not.
   */
  public long findMaxCommonEnd(LogPosition position) {
    return position.historyNumber() < getHistoryNumber()
        ? findCommonEnd(position)
        : position.sequence();
  }

  /** R28: raises the greatest timestamp to {@code timestampMillis}, if that is higher. */
  public MetadataEntry raiseTimestamp(long timestampMillis) {
    return withMaxTimestampMillis(Math.max(maxTimestampMillis, timestampMillis));
  }

  /**
   * Keeps the outcomes of newly finished epochs for {@code retention}, and forgets expired ones.
   */
  public MetadataEntry expireOutcomes(Instant now, Duration retention) {
    return replaceHistory(
        segments, history.expireRanges(truncationPoint, retainedSequence, now, retention));
  }

  /** Returns the first archive that matches {@code filter} and is not loaded, or null. */
  public @Nullable Archive findArchive(Predicate<Archive> filter) {
    return history.archives().stream().filter(filter).findFirst().orElse(null);
  }

  /** R27: replaces the reference {@code archive} with its {@code content}. */
  public MetadataEntry loadArchive(Archive archive, Archive.Content content) {
    List<Segment> newSegments = new ArrayList<>(content.segments());
    newSegments.addAll(segments);
    newSegments.sort(Comparator.comparingLong(Segment::epoch));
    List<EpochHistory.Range> ranges = new ArrayList<>(content.ranges());
    ranges.addAll(history.ranges());
    ranges.sort(Comparator.comparingLong(EpochHistory.Range::epoch));
    List<Archive> archives = new ArrayList<>(history.archives());
    archives.remove(archive);
    return replaceHistory(
        newSegments,
        new EpochHistory(
            history.oldestResolvableEpoch(), List.copyOf(archives), List.copyOf(ranges)));
  }

  /**
   * Returns the ranges, and the segments that have had records, up to {@code lastEpoch}. While a
   * given-up disk exists, nodes delete a released segment only if it is listed (R15).
   */
  public Archive.Content selectContent(long lastEpoch) {
    return new Archive.Content(
        segments.stream()
            .filter(segment -> segment.epoch() <= lastEpoch && !segment.isObsolete(0))
            .toList(),
        history.ranges().stream().filter(range -> range.epoch() <= lastEpoch).toList());
  }

  /**
   * R27: removes the segments and ranges up to {@code lastEpoch}, which follow all archives.
   *
   * @param archive holds {@link #selectContent}; null if that has no items
   */
  public MetadataEntry addArchive(long lastEpoch, @Nullable Archive archive) {
    return replaceHistory(
        segments.stream().filter(segment -> segment.epoch() > lastEpoch).toList(),
        new EpochHistory(
            history.oldestResolvableEpoch(),
            Stream.concat(history.archives().stream(), Stream.ofNullable(archive)).toList(),
            history.ranges().stream().filter(range -> range.epoch() > lastEpoch).toList()));
  }

  /** R11: closes the open segment at {@code endSequence} and opens one in {@code partition}. */
  public MetadataEntry rollSegment(long endSequence, int partition) {
    return rollSegment(endSequence, epoch, 1, partition);
  }

  /** R29: the same, for an end that was committed in {@code closingEpoch}. */
  public MetadataEntry rollSegment(
      long endSequence, long closingEpoch, int ordinalStep, int partition) {
    Segment previous = requireNonNull(findOpenSegment());
    List<Segment> newSegments = closeSegments(endSequence, closingEpoch);
    newSegments.add(
        Segment.createOpen(
            epoch, previous.ordinal() + ordinalStep, previous.ownerId(), partition, endSequence));
    return withSegments(List.copyOf(newSegments));
  }

  /** R14: raises the truncation point to {@code sequence}, if that is higher. */
  public MetadataEntry truncateBelow(long sequence) {
    return withTruncationPoint(Math.max(truncationPoint, sequence));
  }

  /** R26: raises the retained sequence to {@code sequence}, but not above the truncation point. */
  public MetadataEntry releaseBelow(long sequence) {
    return withRetainedSequence(Math.max(retainedSequence, Math.min(sequence, truncationPoint)));
  }

  /**
   * R14: closes the open segment at {@code endSequence}, and truncates and releases everything. No
   * node has trimmed the archived segments yet, so their archives get an invalid expiry, which the
   * next opener replaces with a whole retention period.
   */
  public MetadataEntry deleteLog(long endSequence) {
    List<Archive> archives =
        history.archives().stream()
            .map(
                archive ->
                    archive.hasSegmentsFrom(retainedSequence)
                        ? archive.withExpirySeconds(Long.MAX_VALUE)
                        : archive)
            .toList();
    return replaceHistory(
            closeSegments(endSequence, epoch),
            new EpochHistory(history.oldestResolvableEpoch(), archives, history.ranges()))
        .withIsDeleted(true)
        .withTruncationPoint(endSequence)
        .releaseBelow(endSequence);
  }

  /** Records that a truncation point of {@code sequence} is known to be committed. */
  public MetadataEntry confirmTruncation(long sequence) {
    return truncateBelow(sequence)
        .withCommittedTruncationPoint(Math.max(committedTruncationPoint, sequence));
  }

  /** Removes the segments that match {@code hasTombstone}. */
  public MetadataEntry removeSegments(Predicate<Segment> hasTombstone) {
    return withSegments(segments.stream().filter(hasTombstone.negate()).toList());
  }

  private MetadataEntry replaceHistory(List<Segment> newSegments, EpochHistory newHistory) {
    return withSegments(List.copyOf(newSegments)).withHistory(newHistory);
  }

  private List<Segment> closeSegments(long endSequence, long closingEpoch) {
    List<Segment> closed = new ArrayList<>(segments);
    Segment openSegment = findOpenSegment();
    if (openSegment != null) {
      closed.set(closed.size() - 1, openSegment.close(endSequence, closingEpoch));
    }
    return closed;
  }
}
