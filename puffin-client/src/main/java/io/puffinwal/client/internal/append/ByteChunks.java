package io.puffinwal.client.internal.append;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * Holds large content in small arrays. G1 rounds an array of 512 KiB or more up to whole regions,
 * which can double its size.
 */
final class ByteChunks {
  /** Sixteen chunks and their headers fit into the smallest region. */
  static final int CHUNK_BYTES = (64 << 10) - 64;

  private ByteChunks() {}

  /** Copies the readable bytes of {@code source}. */
  static byte[][] copyBytes(ByteBuf source) {
    int length = source.readableBytes();
    byte[][] chunks = new byte[(length + CHUNK_BYTES - 1) / CHUNK_BYTES][];
    for (int index = 0; index < chunks.length; index++) {
      chunks[index] = new byte[Math.min(CHUNK_BYTES, length - index * CHUNK_BYTES)];
      source.getBytes(source.readerIndex() + index * CHUNK_BYTES, chunks[index]);
    }
    return chunks;
  }

  /** Allocates nothing. */
  static void writeChunks(byte[][] chunks, ByteBuffer target, int offset) {
    for (int index = 0; index < chunks.length; index++) {
      target.put(offset + index * CHUNK_BYTES, chunks[index]);
    }
  }
}
