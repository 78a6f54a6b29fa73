package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/** The outcome of a request about a quorum log. */
public enum Result {
  OK,
  /** The replica has promised a higher epoch, or the same epoch to another owner. */
  FENCED,
  /** The replica lacks the records before the append; resend from the commit position. */
  GAP,
  /** The segment has a tombstone, or the consumer is not registered. */
  DELETED,
  /** The node is not a voter of the partition; refresh the cluster state. */
  NOT_VOTER,
  /**
   * The request's confirmed tombstone generation has expired; confirm the segment with its metadata
   * log.
   */
  EXPIRED_GENERATION,
  /** The node has no space for new records. */
  FULL,
  /** The first requested record is below the trim index. */
  TRIMMED,
  /** The node has no intact copy of the first requested record. This never means absent. */
  NOT_STORED,
  /** The replica stores another record of the same epoch at an appended index. */
  CONFLICT;

  private static final Result[] VALUES = values();

  public static Result decode(ByteBuf in) {
    return Wire.readEnum(in, VALUES);
  }
}
