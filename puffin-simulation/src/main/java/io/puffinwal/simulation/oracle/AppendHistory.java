package io.puffinwal.simulation.oracle;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.protocol.QuorumLogId;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One record that a writer has accepted: its bytes, its outcome and its durable copies. */
public final class AppendHistory {
  final LogHistory log;
  final long epoch;
  final long sequence;
  final byte[] payload;

  /** A copy that an injected fault destroys stays counted; only the system's own drops do not. */
  final int[] copyCountByZone;

  @Nullable AppendOutcome outcome;
  @Nullable QuorumLogHistory segment;
  long index;
  boolean isAcknowledged;
  int batchIndex;
  int batchSize = 1;

  /** Known once a replica stores the record; 0 in a segment without timestamps. */
  long timestampMillis;

  AppendHistory(LogHistory log, long epoch, long sequence, byte[] payload, int zoneCount) {
    this.log = log;
    this.epoch = epoch;
    this.sequence = sequence;
    this.payload = payload;
    copyCountByZone = new int[zoneCount];
  }

  /** Returns a random payload of at least 8 bytes that starts with {@code sequence}. */
  public static byte[] createPayload(long sequence, int sizeBytes, RandomGenerator random) {
    byte[] payload = new byte[Math.max(8, sizeBytes)];
    random.nextBytes(payload);
    ByteBuffer.wrap(payload).putInt(Math.toIntExact(sequence));
    return payload;
  }

  static long readSequence(byte[] payload) {
    return payload.length < 8 ? -1 : ByteBuffer.wrap(payload).getInt();
  }

  public LogHistory getLog() {
    return log;
  }

  public long getEpoch() {
    return epoch;
  }

  public long getSequence() {
    return sequence;
  }

  public boolean startsBatch() {
    return batchIndex == 0;
  }

  public boolean endsBatch() {
    return batchIndex + 1 == batchSize;
  }

  public long getTimestampMillis() {
    return timestampMillis;
  }

  /** Returns the bytes, which the caller must not modify. */
  public byte[] getPayload() {
    return payload;
  }

  /** Returns the outcome that some API result has revealed, or null. */
  public @Nullable AppendOutcome getOutcome() {
    return outcome;
  }

  /** Returns true if the record's own writer has reported it as committed. */
  public boolean isAcknowledged() {
    return isAcknowledged;
  }

  /** Returns the segment that stores the record, or null if no replica has received it. */
  public @Nullable QuorumLogId getSegmentId() {
    return segment == null ? null : segment.id;
  }

  /** Returns the record's index in its segment. */
  public long getIndex() {
    return index;
  }

  @Override
  public String toString() {
    return "log=%s epoch=%d sequence=%d".formatted(log.getName(), epoch, sequence);
  }
}
