package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogChange.Kind;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.metadatalog.Creation;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * Turns the committed states of one followed log into {@link LogChange}s. Runs on the consumer's
 * event loop.
 */
final class ChangeReporter {
  /** A committed entry, and its position in the metadata log. */
  record KnownEntry(MetadataEntry entry, Position position) {}

  /**
   * A committed state that the stream has to reach.
   *
   * @param timeMillis the log had the state by this time
   */
  record Observation(
      MetadataEntry entry, long truncationPoint, long endSequence, long timeMillis) {}

  private final EventBuffer buffer;
  private final String logName;
  private @Nullable KnownEntry knownEntry;

  // What the stream has reported.
  private boolean isCreated;
  private Creation creation = Creation.FIRST;
  private long epoch;
  private long tokenOffset;
  private long truncationPoint;

  /** The epoch of the deletion that has ended this reporter, or -1. */
  private long deletionEpoch = -1;

  ChangeReporter(EventBuffer buffer, String logName) {
    this.buffer = buffer;
    this.logName = logName;
  }

  @Nullable KnownEntry findKnownEntry() {
    return knownEntry;
  }

  void setKnownEntry(@Nullable KnownEntry entry) {
    knownEntry = entry;
  }

  boolean hasEnded() {
    return deletionEpoch >= 0;
  }

  /**
   * Reports the creation in {@code entry} unless that is done, and otherwise a skip of released
   * records. No tail is running, and the next one starts at {@code nextSequence}.
   *
   * @param minTruncationPoint the log is truncated below it, even if {@code entry} does not say so
   * @param timeMillis the log had that state by this time
   */
  void reportStart(
      MetadataEntry entry, long minTruncationPoint, long nextSequence, long timeMillis) {
    if (isCreated && entry.creation().equals(creation)) {
      reportTruncation(minTruncationPoint, nextSequence, timeMillis);
      return;
    }
    creation = entry.creation();
    if (!creation.equals(Creation.FIRST) && (isCreated || nextSequence <= creation.sequence())) {
      // The deleting epoch is no longer known, and this one is at least as high.
      epoch = creation.epoch() - 1;
      tokenOffset = Math.min(entry.tokenOffset(), epoch);
      truncationPoint = creation.sequence();
      addChange(Kind.DELETED, truncationPoint, timeMillis);
    }
    isCreated = true;
    adoptEpoch(entry);
    truncationPoint = Math.min(Math.max(entry.truncationPoint(), minTruncationPoint), nextSequence);
    addChange(Kind.CREATED, nextSequence, timeMillis);
  }

  /** Reports the deletion in {@code entry}, if the log has ever existed, and ends this reporter. */
  void reportDeletion(MetadataEntry entry, long timeMillis) {
    deletionEpoch = entry.epoch();
    if (entry.epoch() != MetadataEntry.NONE.epoch()) {
      adoptEpoch(entry);
      truncationPoint = entry.truncationPoint();
      addChange(Kind.DELETED, truncationPoint, timeMillis);
    }
  }

  /**
   * Returns true if the stream has reached {@code observation}, and then reports its open and its
   * truncation. The stream has the log's records below {@code nextSequence}, and gets no further
   * one during this call.
   */
  boolean tryReport(Observation observation, long nextSequence) {
    MetadataEntry entry = observation.entry;
    if (hasEnded()) {
      return entry.epoch() <= deletionEpoch;
    }
    if (entry.epoch() < creation.epoch()
        || (isCreated && entry.epoch() == MetadataEntry.NONE.epoch())) {
      // The stream has reported a later creation.
      return true;
    }
    if (!isCreated
        || entry.isDeleted()
        || !entry.creation().equals(creation)
        || nextSequence < observation.endSequence) {
      return false;
    }
    long timeMillis = observation.timeMillis;
    if (computeEpoch(entry) > epoch) {
      adoptEpoch(entry);
      addChange(Kind.OPENED, nextSequence, timeMillis);
    }
    reportTruncation(observation.truncationPoint, nextSequence, timeMillis);
    return true;
  }

  private void reportTruncation(long newTruncationPoint, long nextSequence, long timeMillis) {
    if (newTruncationPoint > truncationPoint) {
      truncationPoint = newTruncationPoint;
      addChange(Kind.TRUNCATED, nextSequence, timeMillis);
    }
  }

  private void adoptEpoch(MetadataEntry entry) {
    epoch = computeEpoch(entry);
    tokenOffset = entry.tokenOffset() - Reservation.computeMargin(entry);
  }

  /** The epochs of a log's changes never decrease. A restore adds its own margin again. */
  private static long computeEpoch(MetadataEntry entry) {
    return Reservation.getLastEpoch(entry) - Reservation.computeMargin(entry);
  }

  private void addChange(Kind kind, long nextSequence, long timeMillis) {
    buffer.addEvent(
        new LogChange(
            kind, logName, epoch, tokenOffset, truncationPoint, nextSequence, timeMillis));
  }
}
