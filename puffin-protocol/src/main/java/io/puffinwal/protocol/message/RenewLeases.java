package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import java.util.List;

/**
 * R15: asks which of a writer's segments in one partition are still open. The node remembers the
 * segments for the connection, so each is named once. Answered by {@link OpenSegments}.
 *
 * @param setId random; another value replaces the connection's segments in this partition
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; the sender uses the answer
 *     only for segments that it has confirmed at this generation
 * @param additions each requires the right to write its log
 */
public record RenewLeases(
    @Field(1) int partition,
    @Field(value = 2, isFixed = true) long setId,
    @Field(3) long confirmedTombstoneGeneration,
    @Field(4) List<Addition> additions)
    implements Message {
  /** Bounds the size of the answer. A node ignores an addition at or above it. */
  public static final int MAX_SEGMENT_COUNT = 1 << 20;

  /** Numbers a segment. One set must never use an {@code index} for two segments. */
  public record Addition(@Field(1) int index, @Field(2) QuorumLogId id) {}
}
