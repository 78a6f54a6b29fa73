package io.puffinwal.ownership.internal.io;

import org.jspecify.annotations.Nullable;

/**
 * Joins consecutive records into messages. It drops a message whose start was not read, or whose
 * writer stopped before its end. Not thread-safe.
 */
public final class MessageAssembler {
  private @Nullable Message partialMessage;
  private int nextIndex;

  /**
   * Returns the message that {@code record} completes, if any.
   *
   * @throws IllegalArgumentException if {@code record} is not a {@link Chunk}
   */
  public @Nullable Message addRecord(byte[] record) {
    Chunk chunk = Chunk.decodeHeader(record);
    if (chunk.index() == 0) {
      partialMessage = new Message(chunk.tag(), new byte[chunk.messageBytes()]);
      nextIndex = 0;
    }
    Message message = partialMessage;
    partialMessage = null;
    if (message == null
        || chunk.index() != nextIndex++
        || chunk.messageBytes() != message.body().length) {
      return null;
    }
    System.arraycopy(
        record,
        chunk.bodyOffset(),
        message.body(),
        chunk.index() * Chunk.BODY_BYTES,
        record.length - chunk.bodyOffset());
    if (chunk.isLast()) {
      return message;
    }
    partialMessage = message;
    return null;
  }
}
