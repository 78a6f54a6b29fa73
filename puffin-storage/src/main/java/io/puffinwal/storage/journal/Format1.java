package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Reads what release 0.1 wrote. Only its batch header needs a decoder: it lacks the last two
 * fields. Its manifest has zeros in place of {@link Manifest.Start}. The first checkpoint in format
 * 2 moves the replay past all such headers; chunks and index nodes stay where they are.
 */
final class Format1 {
  static final int VERSION = 1;
  static final int HEADER_BYTES = 48;

  /** Stands for all starts in this format. */
  static final int START_COUNT = 0;

  private Format1() {}

  /** Like {@link BatchHeader#decode}. */
  static @Nullable BatchHeader decodeHeader(long salt, long offset, ByteBuf in) {
    return BatchHeader.decodeFields(salt, offset, in.slice(0, HEADER_BYTES), START_COUNT, 0);
  }
}
