package io.puffinwal.protocol.message;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A request that a forwarder passes on without decoding it.
 *
 * @param bytes the type and the fields, as in the body of a frame
 */
@SuppressWarnings("ArrayRecordComponent") // The content is compared.
public record EncodedRequest(@Field(1) byte[] bytes) {
  /** Returns true if the effect of {@code request} is idempotent and outlasts its connection. */
  public static boolean isForwardable(Message request) {
    if (request instanceof Read read) {
      return read.id().isArchive();
    }
    if (request instanceof DeclareLoad load) {
      return load.kibPerSecond() == 0;
    }
    return switch (request.getType()) {
      case SEAL,
          APPEND,
          COMMIT,
          TRIM,
          DELETE,
          GET_STATUS,
          COMPLETE_TAIL,
          FETCH_TAIL,
          LIST_METADATA_LOGS,
          STORE_CURSORS,
          STORE_CURSOR_BATCH,
          LIST_SEGMENT_STATES,
          RESET_CONSUMERS,
          GET_RELEASE_LIMITS,
          GET_TIME ->
          true;
      default -> false;
    };
  }

  public static EncodedRequest encodeRequest(Message request) {
    return new EncodedRequest(
        Wire.encode(
            out -> {
              out.writeByte(request.getType().getCode());
              MessageCodec.encodeMessage(request, out);
            }));
  }

  /** Throws {@link MalformedDataException} if the bytes are no message. */
  public Message decodeRequest() {
    return Wire.decode(Unpooled.wrappedBuffer(bytes), MessageType::decodeMessage);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedRequest request && Arrays.equals(bytes, request.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "EncodedRequest[sizeBytes=" + bytes.length + "]";
  }
}
