package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * R26: asks a voter for a {@link ReplicaPage} with those of {@code segmentIds} that it has. No
 * tombstone generation is checked, so the states count only for a segment that is open afterwards.
 * Sent from feature level 6 on.
 *
 * @param prefix the sender needs the right to read it, and each log's name starts with it
 */
public record ListSegmentStates(
    @Field(1) int partition, @Field(2) String prefix, @Field(3) List<QuorumLogId> segmentIds)
    implements Message {
  /** Bounds the time for which one request occupies a node's event loop. */
  public static final int MAX_SEGMENT_COUNT = 256;
}
