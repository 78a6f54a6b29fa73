package io.puffinwal.storage.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;

/**
 * The CRC32C of the last nonzero block that was written to a data file. An older copy of the file,
 * or other content under its name, differs in that block.
 *
 * @param blockOffset an offset in {@code stream}
 */
public record Fingerprint(StreamId stream, long blockOffset, int crc) {
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out.writeBoolean(stream == StreamId.ARCHIVE), blockOffset);
    out.writeInt(crc);
  }

  public static Fingerprint decode(ByteBuf in) {
    StreamId stream = in.readBoolean() ? StreamId.ARCHIVE : StreamId.JOURNAL;
    return new Fingerprint(stream, Wire.readVarLong(in), in.readInt());
  }

  static int computeZeroBlockCrc(int blockBytes) {
    return Wire.computeCrc32c(Unpooled.wrappedBuffer(new byte[blockBytes]), 0, blockBytes);
  }
}
