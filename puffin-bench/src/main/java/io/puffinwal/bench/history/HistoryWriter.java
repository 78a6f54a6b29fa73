package io.puffinwal.bench.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * Writes one process's history as JSON lines. Thread-safe.
 *
 * <p>Every entry is handed to the operating system before {@link #writeEvent} returns, so it
 * survives kill -9. It is not synced: the history must be on a machine that keeps its power.
 */
public final class HistoryWriter implements AutoCloseable {
  static final String FILE_SUFFIX = ".jsonl";

  private static final ObjectWriter JSON_WRITER = new ObjectMapper().writerFor(HistoryEntry.class);
  private static final int CLOCK_SAMPLE_COUNT = 1000;

  /**
   * The wall clock minus the monotonic clock. A delay between the two readings only lowers a
   * sample, so the maximum is the most exact.
   */
  private static final long CLOCK_OFFSET_MICROS =
      LongStream.generate(() -> convertToMicros(Instant.now()) - System.nanoTime() / 1000)
          .limit(CLOCK_SAMPLE_COUNT)
          .max()
          .orElseThrow();

  private final String recorder = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
  private final OutputStream output;
  private boolean closed;

  /** Creates a new file in {@code directory}. */
  public HistoryWriter(Path directory) throws IOException {
    Files.createDirectories(directory);
    // Unlike a FileChannel, this stream stays open when a writing thread is interrupted.
    output =
        new FileOutputStream(Files.createFile(directory.resolve(recorder + FILE_SUFFIX)).toFile());
  }

  /** Returns the wall-clock time, advanced monotonically from the start of the process. */
  public static long getTimeMicros() {
    return CLOCK_OFFSET_MICROS + System.nanoTime() / 1000;
  }

  public static long convertToMicros(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  /** Writes an event whose start time has no meaning. */
  public void writeEvent(String log, Event event) {
    writeEvent(log, getTimeMicros(), event);
  }

  /** Writes an event that lasted from {@code startMicros} until now. */
  public void writeEvent(String log, long startMicros, Event event) {
    var entry = new HistoryEntry(recorder, log, startMicros, getTimeMicros() - startMicros, event);
    try {
      byte[] line = (JSON_WRITER.writeValueAsString(entry) + "\n").getBytes(StandardCharsets.UTF_8);
      synchronized (this) {
        if (closed) {
          throw new IllegalStateException("The history is closed: entry=" + entry);
        }
        output.write(line);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    output.close();
  }
}
