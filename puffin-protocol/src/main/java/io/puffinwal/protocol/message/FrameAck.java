package io.puffinwal.protocol.message;

import java.util.List;

/**
 * States that a member durably acknowledges the end of every append in the stream's frames
 * [startSequence, endSequence), in its segment's creating epoch, except for {@code refusals}. It
 * says nothing about any other frame, so it stays true if other messages are lost or reordered.
 * Sent with request id 0, on the connection that delivered the frames.
 *
 * @param generation the partition's generation while each of the frames was executed (R17)
 * @param queueMicros from the arrival of the oldest newly acknowledged frame to the disk write
 * @param diskMicros from the start of that write to this message
 * @param hasSubscribers whether a reader waits at this node for the commit of a newly acknowledged
 *     frame
 * @param refusals entries of the frame {@code endSequence - 1}
 */
public record FrameAck(
    @Field(value = 1, isFixed = true) long streamId,
    @Field(2) long memberId,
    @Field(3) long generation,
    @Field(4) long startSequence,
    @Field(5) long endSequence,
    @Field(6) int queueMicros,
    @Field(7) int diskMicros,
    @Field(8) boolean hasSubscribers,
    @Field(9) List<Refusal> refusals)
    implements Message {

  /** An entry that is not acknowledged, with the response to the append that it abbreviates. */
  public record Refusal(
      @Field(1) int entryIndex, @Field(2) int slot, @Field(3) AppendResponse response) {}
}
