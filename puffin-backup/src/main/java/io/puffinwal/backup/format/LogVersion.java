package io.puffinwal.backup.format;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Map;
import java.util.TreeMap;

/**
 * Everything about a log except its records, from {@code timeMillis} on. The times of a log's
 * versions never decrease.
 *
 * @param uploadNumber the upload that has stored it
 * @param firstSequence the shard has received every record from this one on
 * @param cursors by consumer id; none exceeds that consumer's true cursor
 */
public record LogVersion(
    long uploadNumber,
    long timeMillis,
    boolean isDeleted,
    long epoch,
    long tokenOffset,
    long firstSequence,
    long truncationPoint,
    Map<Long, Long> cursors) {
  /** R28: the bound of the difference between a record's timestamp and the true time. */
  public static final long MAX_CLOCK_ERROR_MILLIS = 1600;

  /** Returns true if the versions differ at most in their upload and their time. */
  public boolean hasContentOf(LogVersion other) {
    return isDeleted == other.isDeleted
        && epoch == other.epoch
        && tokenOffset == other.tokenOffset
        && firstSequence == other.firstSequence
        && truncationPoint == other.truncationPoint
        && cursors.equals(other.cursors);
  }

  /**
   * Returns true if the cursor of {@code consumerId} is the end of {@code deletion}, or has not
   * passed that end although the log's truncation point has reached it.
   */
  public boolean hasCursorOfDeletion(long consumerId, LogVersion deletion) {
    Long cursor = cursors.get(consumerId);
    return cursor != null
        && cursor <= deletion.truncationPoint
        && deletion.truncationPoint <= Math.max(cursor, truncationPoint);
  }

  static LogVersion decode(Decoder input) {
    return new LogVersion(
        input.readLong(),
        input.readLong(),
        input.readBoolean(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readList(() -> Map.entry(input.readLong(), input.readLong())).stream()
            .collect(toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  void encode(Encoder output) {
    output
        .writeLong(uploadNumber)
        .writeLong(timeMillis)
        .writeBoolean(isDeleted)
        .writeLong(epoch)
        .writeLong(tokenOffset)
        .writeLong(firstSequence)
        .writeLong(truncationPoint)
        .writeList(
            new TreeMap<>(cursors).entrySet(),
            cursor -> output.writeLong(cursor.getKey()).writeLong(cursor.getValue()));
  }
}
