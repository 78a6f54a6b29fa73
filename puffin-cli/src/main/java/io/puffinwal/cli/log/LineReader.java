package io.puffinwal.cli.log;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream at line feeds. Unlike {@link java.io.BufferedReader} it preserves every
 * other byte, carriage returns included, and bounds a line's length. Not thread-safe.
 */
final class LineReader {
  private final InputStream input;
  private final int maxLineBytes;
  private final byte[] buffer = new byte[64 * 1024];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int position;
  private int limit;

  LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
  }

  /**
   * Returns the next line without its line feed, or null at the end of the input.
   *
   * @throws IllegalArgumentException if the line exceeds {@code maxLineBytes}
   */
  byte @Nullable [] readLine() throws IOException {
    line.reset();
    while (position < limit || fillBuffer()) {
      int start = position;
      while (position < limit && buffer[position] != '\n') {
        position++;
      }
      line.write(buffer, start, position - start);
      if (line.size() > maxLineBytes) {
        throw new IllegalArgumentException(
            "the line exceeds the limit of " + maxLineBytes + " bytes");
      }
      if (position < limit) {
        position++;
        return line.toByteArray();
      }
    }
    return line.size() == 0 ? null : line.toByteArray();
  }

  private boolean fillBuffer() throws IOException {
    position = 0;
    limit = input.read(buffer);
    return limit > 0;
  }
}
