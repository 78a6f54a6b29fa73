package io.puffinwal.simulation.runtime;

import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.EncodedRequest;
import io.puffinwal.protocol.message.FetchTail;
import io.puffinwal.protocol.message.ForwardedRequest;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.QuorumLogRequest;
import org.jspecify.annotations.Nullable;

/**
 * A decoded frame that has arrived at a process.
 *
 * @param sender for a forwarded request, its caller
 * @param message for a forwarded request, the enclosed one; its record batches are valid only until
 *     the frame has been handled
 * @param connection the receiving end
 * @param envelope the frame's message if the request was forwarded
 */
public record Delivery(
    SimulatedProcess sender,
    SimulatedProcess receiver,
    SimulatedConnection connection,
    long requestId,
    Message message,
    int frameBytes,
    @Nullable ForwardedRequest envelope) {

  /** Returns the message's type or, for an abbreviation of appends, their type. */
  public MessageType getProtocolType() {
    return switch (message) {
      case AppendFrame frame -> frame.getEntryCount() > 0 ? MessageType.APPEND : MessageType.COMMIT;
      case FetchTail _ -> MessageType.APPEND;
      case FrameAck _ -> MessageType.APPEND_RESPONSE;
      default -> message.getType();
    };
  }

  /** Returns true for a request that names a segment. */
  public boolean isSegmentRequest() {
    return message instanceof AppendFrame
        || (message instanceof QuorumLogRequest request && !request.id().isMetadataLog());
  }

  /** Returns a task that delivers a copy of the frame on the same connection, if it is open. */
  public Runnable captureReplay() {
    return captureReplay(message);
  }

  /** Returns a task that delivers {@code replacement} in place of the frame's message. */
  public Runnable captureReplay(Message replacement) {
    Message frameMessage =
        envelope == null
            ? replacement
            : new ForwardedRequest(
                envelope.hasPrincipal(),
                envelope.principal(),
                envelope.host(),
                envelope.isPeer(),
                EncodedRequest.encodeRequest(replacement));
    byte[] frame = Wire.encode(out -> Frames.writeFrame(out, requestId, frameMessage));
    return () -> connection.replayFrame(frame.clone());
  }

  @Override
  public String toString() {
    return sender
        + " > "
        + receiver
        + " #"
        + requestId
        + (envelope == null ? " " : " forwarded ")
        + message;
  }
}
