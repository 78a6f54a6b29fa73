package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import java.util.Arrays;

/**
 * Jazzer target for every message decoder, the cluster state's included. The input is a frame's
 * body, and gets a valid header so that the checksum does not hide the decoders.
 */
public final class MessageFuzzer {
  private MessageFuzzer() {}

  /** Requires a {@link MalformedDataException}, or a usable message that survives a round trip. */
  public static void fuzzerTestOneInput(byte[] body) {
    ByteBuf frame = Unpooled.buffer();
    Frames.finishFrame(frame.writeZero(Frames.HEADER_BYTES).writeBytes(body), 0);
    Message[] decoded = new Message[1];
    try {
      Frames.readFrame(frame, (requestId, message) -> decoded[0] = message);
    } catch (MalformedDataException expected) {
      return;
    }
    checkMessage(decoded[0]);
  }

  private static void checkMessage(Message message) {
    byte[] frame = encodeFrame(message);
    Frames.readFrame(
        Unpooled.wrappedBuffer(frame),
        (requestId, copy) -> {
          if (!Arrays.equals(frame, encodeFrame(copy))) {
            throw new AssertionError("Round trip changed " + message + " to " + copy);
          }
        });
    if (message instanceof ClusterStateResponse response) {
      ClusterState state = response.state();
      state.getMembership(state.getMetadataLogId(LogName.of("log")).partition());
      for (String nodeId : state.nodes().keySet()) {
        state.getMembership(0).members().get(state.getZoneIndex(nodeId)).isVoter();
      }
    }
  }

  static byte[] encodeFrame(Message message) {
    return Wire.encode(out -> Frames.writeFrame(out, 2, message));
  }
}
