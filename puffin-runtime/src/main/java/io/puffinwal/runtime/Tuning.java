package io.puffinwal.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Experimental parameters in a mapped file, which bench/sweep changes every second. */
public enum Tuning {
  MIN_FLUSH_INTERVAL,
  FLUSH_DEADLINE,
  DEFER_SPARE_ACK,
  DEFER_AFTER_FLUSH,
  MIN_COMMIT_INTERVAL,
  PUSH_INTERVAL,
  INLINE_WRITE,
  DEFER_DURING_WRITE,
  ACK_SPACING,
  FLUSH_AFTER_SLICE,
  PACED_PUSH_INTERVAL;

  private static final ByteBuffer VALUES = mapValues();

  public long getNanos() {
    return VALUES.getLong(8 * ordinal()) * 1000;
  }

  private static ByteBuffer mapValues() {
    String path = System.getenv("TUNING_FILE");
    if (path == null) {
      return ByteBuffer.allocate(256);
    }
    try (FileChannel file = FileChannel.open(Path.of(path))) {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, 256).order(ByteOrder.LITTLE_ENDIAN);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
