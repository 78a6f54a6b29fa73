package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.Wire;
import java.util.zip.CRC32C;

/**
 * Framing of the wire protocol. One socket write carries many frames.
 *
 * <pre>
 * frame = bodyLength:u32  crc32c(body):u32  body
 * body  = requestId:varint  type:u8  fields
 * </pre>
 *
 * <p>A response repeats its request's id. Id 0 means that no response is expected. The checksum
 * omits the records of an {@link AppendFrame}. The framing, {@link Hello} and {@link Failure} are
 * the same in every version.
 */
public final class Frames {
  public static final int HEADER_BYTES = 8;

  /** Receives decoded frames. */
  public interface Handler {
    void handleMessage(long requestId, Message message);
  }

  private Frames() {}

  public static void writeFrame(ByteBuf out, long requestId, Message message) {
    int headerOffset = out.writerIndex();
    startFrame(out, requestId, message.getType());
    MessageCodec.encodeMessage(message, out);
    finishFrame(out, headerOffset);
  }

  /** Writes the frame of {@code message} except for the data of its records, which must follow. */
  public static void writeFramePrefix(ByteBuf out, long requestId, Records message) {
    int bodyOffset = out.writerIndex() + HEADER_BYTES;
    RecordBatch records = message.records();
    RecordBatch prefix =
        new RecordBatch(records.firstIndex(), records.count(), Unpooled.EMPTY_BUFFER);
    writeFrame(out, requestId, new Records(message.result(), prefix));
    int prefixLength = out.writerIndex() - bodyOffset;
    CRC32C crc = new CRC32C();
    crc.update(out.nioBuffer(bodyOffset, prefixLength));
    crc.update(records.data().nioBuffer());
    out.setInt(bodyOffset - HEADER_BYTES, prefixLength + records.getSizeBytes());
    out.setInt(bodyOffset - Integer.BYTES, (int) crc.getValue());
  }

  static void startFrame(ByteBuf out, long requestId, MessageType type) {
    out.writeLong(0);
    Wire.writeVarLong(out, requestId);
    out.writeByte(type.getCode());
  }

  /** Completes the header at {@code headerOffset} for a body that ends at the writer index. */
  public static void finishFrame(ByteBuf out, int headerOffset) {
    int bodyOffset = headerOffset + HEADER_BYTES;
    int bodyLength = out.writerIndex() - bodyOffset;
    out.setInt(headerOffset, bodyLength);
    out.setInt(headerOffset + 4, computeChecksum(out, bodyOffset, bodyLength));
  }

  /** Omits the records of an {@link AppendFrame}, which have their own checksums. */
  private static int computeChecksum(ByteBuf buffer, int bodyOffset, int bodyLength) {
    int recordBytes = AppendFrame.findRecordBytes(buffer, bodyOffset, bodyLength);
    if (recordBytes == 0) {
      return Wire.computeCrc32c(buffer, bodyOffset, bodyLength);
    }
    int recordsStart = AppendFrame.HEADER_BYTES - HEADER_BYTES;
    int recordsEnd = recordsStart + recordBytes;
    CRC32C crc = new CRC32C();
    Wire.updateCrc32c(crc, buffer, bodyOffset, recordsStart);
    Wire.updateCrc32c(crc, buffer, bodyOffset + recordsEnd, bodyLength - recordsEnd);
    return (int) crc.getValue();
  }

  /**
   * Consumes one frame and passes it to {@code handler}, or returns false if it is incomplete.
   *
   * @throws MalformedDataException if the frame is invalid; the connection must then be closed
   */
  public static boolean readFrame(ByteBuf in, Handler handler) {
    if (in.readableBytes() < HEADER_BYTES) {
      return false;
    }
    int headerOffset = in.readerIndex();
    int bodyLength = in.getInt(headerOffset);
    if (bodyLength < 2 || bodyLength > Limits.MAX_FRAME_BYTES - HEADER_BYTES) {
      throw new MalformedDataException(
          "Frame length is out of range: length=%d limit=%d. Check that both ends are Puffin WAL and agree on TLS."
              .formatted(Integer.toUnsignedLong(bodyLength), Limits.MAX_FRAME_BYTES));
    }
    if (in.readableBytes() < HEADER_BYTES + bodyLength) {
      return false;
    }
    int bodyOffset = headerOffset + HEADER_BYTES;
    if (in.getInt(headerOffset + 4) != computeChecksum(in, bodyOffset, bodyLength)) {
      throw new MalformedDataException("Frame checksum mismatch: length=" + bodyLength);
    }
    int inputEnd = in.writerIndex();
    int frameEnd = bodyOffset + bodyLength;
    long requestId;
    Message message;
    // Narrowing the buffer to the body avoids a slice and its indirection on every field.
    in.setIndex(bodyOffset, frameEnd);
    try {
      requestId = Wire.readVarLong(in);
      message = Wire.decode(in, MessageType::decodeMessage);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("Truncated request id: length=" + bodyLength, e);
    } finally {
      in.setIndex(frameEnd, inputEnd);
    }
    handler.handleMessage(requestId, message);
    return true;
  }
}
