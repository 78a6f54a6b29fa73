package io.puffinwal.simulation.runtime;

import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;

/**
 * A decoded frame that has arrived at a process.
 *
 * @param message its record batches are valid only until the frame has been handled
 * @param connection the receiving end
 */
public record Delivery(
    SimulatedProcess sender,
    SimulatedProcess receiver,
    SimulatedConnection connection,
    long requestId,
    Message message,
    int frameBytes) {

  /** Returns a task that delivers a copy of the frame on the same connection, if it is open. */
  public Runnable captureReplay() {
    byte[] frame = Wire.encode(out -> Frames.writeFrame(out, requestId, message));
    return () -> connection.replayFrame(frame.clone());
  }

  @Override
  public String toString() {
    return sender + " > " + receiver + " #" + requestId + " " + message;
  }
}
