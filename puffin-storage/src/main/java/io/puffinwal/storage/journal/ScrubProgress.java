package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;

/**
 * Where a restart continues the scrub. It is stored as four 64-bit integers after the manifest's
 * fields. A release that does not know it ignores it, and writes the zeros of {@link #INITIAL}.
 *
 * @param pausedNanos the elapsed part of the pause before the next cycle
 * @param logNumber the running cycle has verified all logs with a lower number
 * @param recordIndex it has also verified the records of {@code logNumber} below this index
 * @param endLogNumber the running cycle covers the logs with a lower number; 0 during the pause
 */
public record ScrubProgress(long pausedNanos, long logNumber, long recordIndex, long endLogNumber) {
  public static final ScrubProgress INITIAL = new ScrubProgress(0, 0, 0, 0);

  void encode(ByteBuf out) {
    out.writeLong(pausedNanos).writeLong(logNumber).writeLong(recordIndex).writeLong(endLogNumber);
  }

  static ScrubProgress decode(ByteBuf in) {
    return new ScrubProgress(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }
}
