package io.puffinwal.server.hold;

/**
 * The truncated records that a node would store for a consumer if it were the only one.
 *
 * @param segmentCount the closed segments that are wholly truncated, and so exist only for it
 * @param lagRecordCount the records after the cursor in all held segments, truncated or not
 */
public record HeldSpace(long segmentCount, long recordCount, long sizeBytes, long lagRecordCount) {
  static final HeldSpace NONE = new HeldSpace(0, 0, 0, 0);

  HeldSpace add(HeldSpace other) {
    return new HeldSpace(
        segmentCount + other.segmentCount,
        recordCount + other.recordCount,
        sizeBytes + other.sizeBytes,
        lagRecordCount + other.lagRecordCount);
  }
}
