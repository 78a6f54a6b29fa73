package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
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
    long streamId,
    long memberId,
    long generation,
    long startSequence,
    long endSequence,
    int queueMicros,
    int diskMicros,
    boolean hasSubscribers,
    List<Refusal> refusals)
    implements Message {
  /** An entry that is not acknowledged, with the response to the append that it abbreviates. */
  public record Refusal(int entryIndex, int slot, AppendResponse response) {
    private static Refusal decode(ByteBuf in) {
      int entryIndex = Wire.readVarInt(in);
      int slot = Wire.readVarInt(in);
      int endOffset = Fields.startRead(in);
      AppendResponse response = MessageCodec.decodeAppendResponse(in);
      Fields.endRead(in, endOffset);
      return new Refusal(entryIndex, slot, response);
    }

    private void encode(ByteBuf out) {
      Wire.writeVarLong(out, entryIndex);
      Wire.writeVarLong(out, slot);
      int startOffset = Fields.startWrite(out);
      MessageCodec.encodeAppendResponse(response, out);
      Fields.endWrite(out, startOffset);
    }
  }

  static FrameAck decode(ByteBuf in) {
    return new FrameAck(
        in.readLong(),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarInt(in),
        Wire.readVarInt(in),
        in.readBoolean(),
        Wire.readList(in, Refusal::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.FRAME_ACK;
  }

  void encode(ByteBuf out) {
    Wire.writeVarLong(out.writeLong(streamId), memberId);
    Wire.writeVarLong(out, generation);
    Wire.writeVarLong(out, startSequence);
    Wire.writeVarLong(out, endSequence);
    Wire.writeVarLong(out, queueMicros);
    Wire.writeVarLong(out, diskMicros);
    Wire.writeList(out.writeBoolean(hasSubscribers), refusals, Refusal::encode);
  }
}
