package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import java.time.Duration;

/**
 * Asks any node that holds a segment's records for a prefix of a range. Answered by {@link Records}
 * with at least one record, or with the reason why there is none.
 *
 * <p>Only one epoch adds records to a segment, so an index never has two different records. The
 * node therefore returns what it stores, and the sender must know the range to be committed or be
 * recovering it.
 *
 * @param isTailing whether a tail is catching up or a peer needs an uncommitted tail, which a node
 *     serves before replays
 */
public record Read(
    @Field(1) QuorumLogId id,
    @Field(2) long startIndexInclusive,
    @Field(3) long endIndexExclusive,
    @Field(4) int maxBytes,
    @Field(5) boolean isTailing)
    implements QuorumLogRequest {
  /** A node abandons a read after this time, even if its sender has not cancelled it. */
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The fixed cost of a read, in bytes that take the same CPU time. */
  public static final int OVERHEAD_BYTES = 16 << 10;

  /** The bytes that a sender keeps in flight, which sustain 1 GB/s at a latency of 8 ms. */
  public static final int WINDOW_BYTES = 8 << 20;

  public Read(QuorumLogId id, long startIndexInclusive, long endIndexExclusive, int maxBytes) {
    this(id, startIndexInclusive, endIndexExclusive, maxBytes, false);
  }

  /** Returns the unverified prefix of the range that {@code response} carries. It may be empty. */
  public RecordBatch selectRecords(Records response) {
    return response.result() == Result.OK && response.records().firstIndex() == startIndexInclusive
        ? response.records().slice(startIndexInclusive, endIndexExclusive)
        : RecordBatch.createEmpty(startIndexInclusive);
  }
}
