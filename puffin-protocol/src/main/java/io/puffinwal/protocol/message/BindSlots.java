package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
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
public record BindSlots(long streamId, int partition, List<Binding> bindings) implements Message {
  /** Requires the right to write the log, and a committed metadata entry that lists {@code id}. */
  public record Binding(int slot, QuorumLogId id, long confirmedTombstoneGeneration) {
    private static Binding decode(ByteBuf in) {
      return new Binding(Wire.readVarInt(in), QuorumLogId.decode(in), Wire.readVarLong(in));
    }

    private void encode(ByteBuf out) {
      Wire.writeVarLong(out, slot);
      id.encode(out);
      Wire.writeVarLong(out, confirmedTombstoneGeneration);
    }
  }

  static BindSlots decode(ByteBuf in) {
    return new BindSlots(in.readLong(), Wire.readVarInt(in), Wire.readList(in, Binding::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.BIND_SLOTS;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out.writeLong(streamId), partition);
    Wire.writeList(out, bindings, Binding::encode);
  }
}
