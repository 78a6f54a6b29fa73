package io.puffinwal.protocol.message;

/**
 * R7: forwards a replica's uncommitted tail under the epoch of its position. Answered by {@link
 * AppendResponse}.
 *
 * @param nodeId the sender, from which the receiver reads the records of a segment that it lacks
 * @param tombstoneGeneration the greatest tombstone generation that the sender knows; a receiver
 *     that knows a greater one answers EXPIRED_GENERATION
 * @param isOptional true if no reader waits for the tail, so that a full receiver need not store it
 */
public record Relay(
    @Field(1) String nodeId,
    @Field(2) long tombstoneGeneration,
    @Field(3) Append append,
    @Field(4) boolean isOptional)
    implements Message {
  /** Creates a relay for which a reader waits. */
  public Relay(String nodeId, long tombstoneGeneration, Append append) {
    this(nodeId, tombstoneGeneration, append, false);
  }
}
