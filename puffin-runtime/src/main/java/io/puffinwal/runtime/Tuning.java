package io.puffinwal.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Experimental parameters in a mapped file, which bench/sweep changes every second. */
public enum Tuning {
  FLUSH_INTERVAL,
  MAX_COMMIT_INTERVAL,
  SCHEDULER_INTERVAL,
  BUSY_POLL,
  UNSLICED_SCANS,
  MIN_COMMIT_INTERVAL;

  public long getNanos(long defaultNanos) {
    return getNanos() == 0 ? defaultNanos : getNanos();
  }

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
