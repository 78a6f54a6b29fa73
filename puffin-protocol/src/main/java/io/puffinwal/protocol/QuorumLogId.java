package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a quorum log: a log's metadata log (epoch 0) or one of its segments.
 *
 * @param epoch the epoch that created the segment, and the only one that adds records to it
 * @param ordinal distinguishes the segments of one epoch
 */
public record QuorumLogId(LogName name, int partition, long epoch, int ordinal)
    implements Comparable<QuorumLogId> {
  /** Ordinals from this one on name the archives of a log's metadata (R27). */
  public static final int FIRST_ARCHIVE_ORDINAL = 3 << 29;

  /** Segments from this ordinal up to the archives' have timestamps (R28). */
  public static final int FIRST_TIMESTAMPED_ORDINAL = 9 << 27;

  /** The partition of every name for which {@link LogName#isRegistration} holds. */
  public static final int REGISTRY_PARTITION = 0;

  public static QuorumLogId ofMetadataLog(LogName name, int partitionCount) {
    int partition =
        name.isRegistration()
            ? REGISTRY_PARTITION
            : Math.floorMod(name.getStableHash(), partitionCount);
    return new QuorumLogId(name, partition, 0, 0);
  }

  /** Returns the id under which a node stores a page of deleted logs. No client can use it. */
  public static QuorumLogId ofDeletedLogPage(int partition, LogName lastName) {
    return new QuorumLogId(lastName, partition, Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  public static QuorumLogId decode(ByteBuf in) {
    return new QuorumLogId(
        LogName.decode(in), Wire.readVarInt(in), Wire.readVarLong(in), Wire.readVarInt(in));
  }

  public void encode(ByteBuf out) {
    name.encode(out);
    Wire.writeVarLong(out, partition);
    Wire.writeVarLong(out, epoch);
    Wire.writeVarLong(out, ordinal);
  }

  public boolean isMetadataLog() {
    return epoch == 0;
  }

  /** An archive is replicated like a segment, but holds none of the log's records. */
  public boolean isArchive() {
    return ordinal >= FIRST_ARCHIVE_ORDINAL && !isDeletedLogPage();
  }

  public boolean hasTimestamps() {
    return ordinal >= FIRST_TIMESTAMPED_ORDINAL && ordinal < FIRST_ARCHIVE_ORDINAL;
  }

  /** Returns the size of the timestamp that ends each stored payload, or 0. */
  public int getTimestampBytes() {
    return hasTimestamps() ? Long.BYTES : 0;
  }

  public boolean isDeletedLogPage() {
    return epoch == Long.MAX_VALUE && ordinal == Integer.MAX_VALUE;
  }

  /** Returns a hash that is part of the format: record checksums include it. */
  public long getStableHash() {
    return name.getStableHash() + Wire.mixBits(epoch + ((long) ordinal << 40));
  }

  @Override
  public int compareTo(QuorumLogId other) {
    // A chain of Comparators is not inlined, and took a seventh of a node's time for a takeover.
    int order = name.compareTo(other.name);
    order = order != 0 ? order : Long.compare(epoch, other.epoch);
    order = order != 0 ? order : Integer.compare(ordinal, other.ordinal);
    return order != 0 ? order : Integer.compare(partition, other.partition);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof QuorumLogId id
        && epoch == id.epoch
        && ordinal == id.ordinal
        && partition == id.partition
        && name.equals(id.name);
  }

  @Override
  public int hashCode() {
    return (int) (getStableHash() >>> 32);
  }

  @Override
  public String toString() {
    return name
        + (isMetadataLog() ? "/metadata log" : "/" + epoch + "." + ordinal)
        + "@"
        + partition;
  }
}
