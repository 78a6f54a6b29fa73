package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.stream.StreamFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads ascending ranges of the journal, and the following windows meanwhile. A read error counts
 * only once its window is used. Not thread-safe.
 */
final class JournalReader {
  private static final int MAX_WINDOW_BYTES = 2 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Window(long number, byte[] content, Supplier<List<Disk.ReadFailure>> failures) {}

  private final RetryingReader reader;
  private final StreamFiles files;
  private final long startOffset;
  private final int windowBytes;
  private final Window[] windows = new Window[4];
  private final ByteBuf joinedRange = Unpooled.buffer();
  private long loadedNumber = -1;

  /** Reads nothing below {@code startOffset}. */
  JournalReader(RetryingReader reader, StreamFiles files, long startOffset) {
    this.reader = reader;
    this.files = files;
    this.startOffset = startOffset;
    windowBytes = Math.min(MAX_WINDOW_BYTES, files.getFileBytes());
    Arrays.setAll(windows, _ -> new Window(-1, new byte[windowBytes], List::of));
  }

  /** Returns a view that is valid until the next call. Bytes that no file has are zero. Blocks. */
  ByteBuf readRange(long offset, int length) throws IOException {
    joinedRange.clear();
    for (int done = 0; done < length; done = joinedRange.writerIndex()) {
      byte[] content = loadWindow((offset + done) / windowBytes);
      int index = (int) ((offset + done) % windowBytes);
      if (done == 0 && length <= windowBytes - index) {
        return Unpooled.wrappedBuffer(content, index, length);
      }
      joinedRange.writeBytes(content, index, Math.min(length - done, windowBytes - index));
    }
    return joinedRange;
  }

  private byte[] loadWindow(long number) throws IOException {
    if (number != loadedNumber) {
      for (long next = number; next < number + windows.length; next++) {
        startReading(next);
      }
      reader.readFully(
          getWindow(number).failures().get().stream().map(Disk.ReadFailure::read).toList());
      loadedNumber = number;
    }
    return getWindow(number).content();
  }

  private void startReading(long number) {
    Window previous = getWindow(number);
    if (previous.number() == number) {
      return;
    }
    // The reads of a skipped window may still be running.
    byte[] content = previous.number() == loadedNumber ? previous.content() : new byte[windowBytes];
    int index = Math.clamp(startOffset - number * windowBytes, 0, windowBytes);
    List<Disk.Read> reads = new ArrayList<>();
    files.addReads(number * windowBytes + index, windowBytes - index, content, index, reads);
    windows[(int) (number % windows.length)] =
        new Window(number, content, reader.disk().startReads(reads));
  }

  private Window getWindow(long number) {
    return windows[(int) (number % windows.length)];
  }
}
