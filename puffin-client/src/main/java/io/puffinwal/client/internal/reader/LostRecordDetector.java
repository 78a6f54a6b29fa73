package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;

/**
 * Compares metadata entries with the last record that a tail has delivered, to detect that the log
 * has lost it. Not thread-safe.
 */
public final class LostRecordDetector {
  private long lastEpoch;
  private long lastSequence = -1;

  /** The opener of {@link #lastEpoch}, or 0 if it is unknown. */
  private long lastOwnerId;

  /** The entry of the greatest epoch that this detector has received. */
  private MetadataEntry latestEntry = MetadataEntry.NONE;

  /** Returns a detector for the same record, whose first entry must come from a new query. */
  public LostRecordDetector copyForRestart() {
    var copy = new LostRecordDetector();
    copy.lastEpoch = lastEpoch;
    copy.lastSequence = lastSequence;
    copy.lastOwnerId = lastOwnerId;
    return copy;
  }

  public long getLastEpoch() {
    return lastEpoch;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public void setLastRecord(LogRecord record) {
    long epoch = record.epoch();
    lastOwnerId = epoch == lastEpoch ? lastOwnerId : findOwnerId(latestEntry, epoch);
    lastEpoch = epoch;
    lastSequence = record.sequence();
  }

  /**
   * Records {@code entry}, and returns true if it proves the loss. R9: an epoch starts after every
   * committed record of the earlier ones, and has one opener. R10: its entry is committed before
   * its records, so the first query, which follows every earlier delivery, returns that entry or a
   * later one.
   */
  public boolean detectLoss(MetadataEntry entry) {
    boolean isEntryLost = latestEntry.epoch() == 0 && entry.epoch() < lastEpoch;
    latestEntry = entry.epoch() >= latestEntry.epoch() ? entry : latestEntry;
    long ownerId = findOwnerId(entry, lastEpoch);
    boolean isGrantedAgain = ownerId != 0 && lastOwnerId != 0 && ownerId != lastOwnerId;
    boolean isLost =
        entry.epoch() > lastEpoch
            && (entry.epochStartSequence() <= lastSequence
                || entry.history().ranges().stream()
                    .anyMatch(range -> range.epoch() != lastEpoch && range.contains(lastSequence)));
    return isLost || isGrantedAgain || isEntryLost;
  }

  /** Returns 0 if {@code entry} lists no segment of {@code epoch}, or one of format 1. */
  private static long findOwnerId(MetadataEntry entry, long epoch) {
    for (Segment segment : entry.segments()) {
      if (segment.epoch() == epoch) {
        return segment.ownerId();
      }
    }
    return 0;
  }
}
