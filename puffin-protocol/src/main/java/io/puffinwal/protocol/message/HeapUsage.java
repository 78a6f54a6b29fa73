package io.puffinwal.protocol.message;

/**
 * Tells the other voters of a node's partitions what it refuses for lack of heap. It is repeated
 * until the level is {@code LOW}, and sent only from feature level 6 on. Has no response.
 */
public record HeapUsage(@Field(1) String nodeId, @Field(2) Level level) implements Message {
  /** Each level includes the refusals of the lower ones. The ordinals are sent. */
  public enum Level {
    /** Refuses nothing. */
    LOW,
    /** Refuses the first record of a segment whose log has many others on the node. */
    HIGH,
    /** Refuses the first record of a segment whose log has any other on the node. */
    AT_LIMIT,
    /** Refuses every new segment. */
    ABOVE_LIMIT
  }
}
