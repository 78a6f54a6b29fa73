package io.puffinwal.bench.load.result;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects one process's measurements and appends them to its result file. Thread-safe; only {@link
 * #flushResults} and {@link #close} perform I/O.
 */
public final class ResultWriter implements Closeable {
  static final String FILE_GLOB = "process-*.jsonl";

  /** Limits the descriptions per kind in a file. The counters are always complete. */
  private static final int MAX_MESSAGE_COUNT = 20;

  private static final String VIOLATION_KIND = "violation";

  private static final ObjectWriter JSON = new ObjectMapper().writerFor(ResultLine.class);

  private final Writer output;
  private final int processIndex;
  private final Queue<ResultLine> pendingLines = new ConcurrentLinkedQueue<>();
  private final Queue<MeasurementBuffer> buffers = new ConcurrentLinkedQueue<>();
  private final Map<String, AtomicLong> reportCountByKind = new ConcurrentHashMap<>();

  @SuppressWarnings("ThreadLocalUsage") // The buffers belong to this file.
  private final ThreadLocal<MeasurementBuffer> threadBuffer =
      ThreadLocal.withInitial(this::createBuffer);

  /** Creates the file in {@code directory}; fails if it exists. */
  public ResultWriter(Path directory, ResultLine.Header header) throws IOException {
    processIndex = header.processIndex();
    Files.createDirectories(directory);
    output =
        Files.newBufferedWriter(
            getFile(directory, header.processIndex()), StandardOpenOption.CREATE_NEW);
    addLine(header);
    flushResults();
  }

  public static Path getFile(Path directory, int processIndex) {
    return directory.resolve(FILE_GLOB.replace("*", Integer.toString(processIndex)));
  }

  public MeasurementBuffer createBuffer() {
    var buffer = new MeasurementBuffer();
    buffers.add(buffer);
    return buffer;
  }

  public MeasurementBuffer getThreadBuffer() {
    return threadBuffer.get();
  }

  public void addLine(ResultLine line) {
    pendingLines.add(line);
  }

  /** Counts a wrong answer from the service. */
  public void reportViolation(long timeNanos, String description) {
    if (countReport(Counter.VIOLATIONS, timeNanos, VIOLATION_KIND)) {
      addLine(new ResultLine.Message(true, description));
    }
  }

  public boolean hasViolations() {
    return reportCountByKind.containsKey(VIOLATION_KIND);
  }

  /** Adds one to {@code counter} for an operation on {@code logName} that returned an error. */
  public void reportFailure(
      Counter counter, long timeNanos, String operation, String logName, Throwable cause) {
    Throwable error =
        cause instanceof CompletionException && cause.getCause() != null ? cause.getCause() : cause;
    String kind = operation + " " + error.getClass().getSimpleName();
    if (countReport(counter, timeNanos, kind)) {
      String text =
          "%s of %s failed in process %d at second %d: %s"
              .formatted(
                  operation,
                  logName,
                  processIndex,
                  MeasurementBuffer.computeSecond(timeNanos),
                  error);
      addLine(new ResultLine.Message(false, text, kind));
    }
  }

  /** Returns true if the report's description is to be written too. */
  private boolean countReport(Counter counter, long timeNanos, String kind) {
    getThreadBuffer().addCount(counter, timeNanos, 1);
    return reportCountByKind.computeIfAbsent(kind, _ -> new AtomicLong()).getAndIncrement()
        < MAX_MESSAGE_COUNT;
  }

  public synchronized void flushResults() throws IOException {
    Map<Integer, Measurements> seconds = new TreeMap<>();
    for (MeasurementBuffer buffer : buffers) {
      buffer
          .drainSeconds()
          .forEach(
              (second, measurements) ->
                  seconds.computeIfAbsent(second, _ -> new Measurements()).addAll(measurements));
    }
    seconds.forEach(
        (second, measurements) ->
            addLine(ResultLine.Second.encodeMeasurements(second, measurements)));
    for (ResultLine line = pendingLines.poll(); line != null; line = pendingLines.poll()) {
      output.write(JSON.writeValueAsString(line) + "\n");
    }
    output.flush();
  }

  /** Marks the file as that of a process that finished. */
  public synchronized void finishResults() throws IOException {
    flushResults();
    addLine(new ResultLine.End());
    flushResults();
  }

  @Override
  public synchronized void close() throws IOException {
    try (output) {
      flushResults();
    }
  }
}
