package io.puffinwal.runtime;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection, used only on its {@link EventLoop}. Sending encodes or copies at once;
 * the implementation decides when to flush, and never calls the listener from these methods.
 * Messages sent after closing are discarded. Safety never depends on delivery or order.
 */
public interface Connection {
  /** See {@link #getExpiryMillis}. */
  long NO_EXPIRY = Long.MAX_VALUE;

  /**
   * Queues {@code message}, whatever the queue's size; senders check {@link #getQueuedBytes}. The
   * buffer of a {@code Records} message may be retained, and must not be modified afterwards.
   */
  void send(long requestId, Message message);

  /** Queues a copy of the readable bytes of {@code frames}, which are whole encoded frames. */
  void sendFrames(ByteBuf frames);

  /**
   * Like {@link #sendFrames}, but may retain {@code frames} instead of copying them. The caller
   * keeps its reference, and never changes the readable bytes.
   *
   * @param onWritten for measurements: may run when the operating system has accepted the last byte
   */
  default void sendSharedFrames(ByteBuf frames, Runnable onWritten) {
    sendFrames(frames);
  }

  /** Returns the number of queued bytes that the operating system has not accepted yet. */
  long getQueuedBytes();

  /**
   * Returns true if TCP has retransmitted repeatedly without an acknowledgement, and doubles its
   * timeout each time. A receiver that is paused or does not read still acknowledges, so this means
   * that packets are lost. It costs a system call.
   */
  default boolean isInRetransmissionBackoff() {
    return false;
  }

  /**
   * Returns a replacement for this established connection, with the same listener, whose socket
   * work runs on another thread, or this connection if it cannot move now. A replacement retains
   * the buffer of a {@code Records} message instead of copying it, so the sender must not modify a
   * buffer that is still referenced.
   */
  default Connection offloadSocket() {
    return this;
  }

  /** Lifts the limits on a client's share of the loop. The caller has verified the peer's right. */
  default void markAsPeer() {}

  /** While false, a connection that names an append class has the share of a control connection. */
  default void setAppendAllowed(boolean isAllowed) {}

  /** Pauses or resumes reading. Messages that were already read may still be delivered. */
  void setReadEnabled(boolean isEnabled);

  /**
   * Bounds the frames that each later read completes, and so what arrives after reading is
   * disabled. A larger frame arrives alone.
   */
  default void setMaxReadBytes(int byteCount) {}

  /** Makes later frames that span reads wait for {@code budget}. Not for an offloaded socket. */
  default void setFrameBudget(FrameBudget budget) {}

  /** Returns the authenticated name of the other end, or null on a plaintext connection. */
  @Nullable String getPrincipal();

  /**
   * Returns the earliest wall clock time at which either end may close this outgoing connection
   * because a certificate expires, or {@link #NO_EXPIRY}. Valid once a message has arrived.
   */
  default long getExpiryMillis() {
    return NO_EXPIRY;
  }

  /** Returns the host at the other end of an accepted connection. */
  String getRemoteHost();

  /** Flushes what it can and closes. {@link ConnectionListener#handleClose} follows. */
  void close();

  /** Like {@link #close}, but frees large buffers during the call instead of flushing them. */
  default void abort() {
    close();
  }
}
