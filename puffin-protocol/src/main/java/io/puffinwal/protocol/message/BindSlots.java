package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * Lets the entries of a stream's {@link AppendFrame}s name segments by slot. Idempotent, and has no
 * response: an entry whose slot is not bound is refused as a gap.
 *
 * <p>A stream must never use one slot for two segments, because this message may be lost or
 * reordered. A node keeps only the latest binding of each segment.
 *
 * @param streamId random, so that streams of different writers differ
 */
public record BindSlots(
    @Field(value = 1, isFixed = true) long streamId,
    @Field(2) int partition,
    @Field(3) List<Binding> bindings)
    implements Message {
  /** Requires the right to write the log, and a committed metadata entry that lists {@code id}. */
  public record Binding(
      @Field(1) int slot, @Field(2) QuorumLogId id, @Field(3) long confirmedTombstoneGeneration) {}
}
