package io.puffinwal.gateway;

import com.google.protobuf.MessageLite;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ToIntFunction;

/** Messages that wait for the transport, with an estimate of their memory. Not thread-safe. */
final class MessageQueue<T extends MessageLite> {
  /** The heap size of a message or one of its elements, besides its serialized bytes. */
  private static final int OBJECT_OVERHEAD_BYTES = 128;

  private final Queue<T> messages = new ArrayDeque<>(0);
  private final ToIntFunction<T> countElements;
  private long heldBytes;

  MessageQueue(ToIntFunction<T> countElements) {
    this.countElements = countElements;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  long getHeldBytes() {
    return heldBytes;
  }

  void addMessage(T message) {
    messages.add(message);
    heldBytes += estimateBytes(message);
  }

  T removeMessage() {
    T message = messages.remove();
    heldBytes -= estimateBytes(message);
    return message;
  }

  void clearMessages() {
    messages.clear();
    heldBytes = 0;
  }

  private long estimateBytes(T message) {
    return message.getSerializedSize()
        + (1L + countElements.applyAsInt(message)) * OBJECT_OVERHEAD_BYTES;
  }
}
