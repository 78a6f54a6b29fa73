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
import java.util.zip.CRC32C;

/**
 * Reads ascending ranges of the journal, and the following windows meanwhile. A read error counts
 * only once its window is used. Not thread-safe.
 */
final class JournalReader {
  private static final int MAX_WINDOW_BYTES = 2 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Window(long number, byte[] content, Supplier<List<Disk.ReadFailure>> failures) {}

  private interface PartVisitor {
    void visitPart(byte[] content, int index, int length);
  }

  private final RetryingReader reader;
  private final StreamFiles files;
  private final long startOffset;
  private final int windowBytes;
  private final Window[] windows = new Window[4];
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
    int index = (int) (offset % windowBytes);
    return length <= windowBytes - index
        ? Unpooled.wrappedBuffer(loadWindow(offset / windowBytes), index, length)
        : copyRange(offset, length);
  }

  /** Returns the CRC32C of a range, which may be larger than the heap allows. Blocks. */
  int computeCrc(long offset, int length) throws IOException {
    CRC32C crc = new CRC32C();
    visitParts(offset, length, crc::update);
    return (int) crc.getValue();
  }

  /** Returns a copy of a range. Blocks. */
  ByteBuf copyRange(long offset, int length) throws IOException {
    ByteBuf copy = Unpooled.wrappedBuffer(new byte[length]).clear();
    visitParts(offset, length, copy::writeBytes);
    return copy;
  }

  private void visitParts(long offset, int length, PartVisitor visitor) throws IOException {
    for (int done = 0; done < length; ) {
      int index = (int) ((offset + done) % windowBytes);
      int partBytes = Math.min(length - done, windowBytes - index);
      visitor.visitPart(loadWindow((offset + done) / windowBytes), index, partBytes);
      done += partBytes;
    }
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
