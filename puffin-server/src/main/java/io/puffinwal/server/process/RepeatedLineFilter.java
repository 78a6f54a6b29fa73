package io.puffinwal.server.process;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Limits log lines that differ only in their numbers. The first {@link #BURST_LINE_COUNT} pass.
 * Later ones are summarized once per {@link #INTERVAL}, until none occurs for that long. Not
 * thread-safe.
 */
final class RepeatedLineFilter {
  static final int BURST_LINE_COUNT = 100;
  static final Duration INTERVAL = Duration.ofMinutes(1);

  private static final int MAX_PATTERN_COUNT = 1024;
  private static final Pattern NUMBER = Pattern.compile("\\b\\p{XDigit}{4,}\\b|\\d\\p{XDigit}*");

  private static final class Repetition {
    long lineCount;
    long suppressedCount;
    long lastSeenNanos;
    long lastWrittenNanos;
    String lastLine = "";
  }

  private final Consumer<String> output;
  private final LinkedHashMap<String, Repetition> repetitions =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private boolean isSuppressing;

  RepeatedLineFilter(Consumer<String> output) {
    this.output = output;
  }

  void filterLine(String line, long nowNanos) {
    boolean isStackTrace = line.startsWith("\t") || line.startsWith("Caused by: ");
    if (!isStackTrace) {
      Repetition repetition =
          repetitions.computeIfAbsent(NUMBER.matcher(line).replaceAll("0"), _ -> new Repetition());
      repetition.lastSeenNanos = nowNanos;
      isSuppressing = ++repetition.lineCount > BURST_LINE_COUNT;
      if (isSuppressing) {
        repetition.suppressedCount++;
        repetition.lastLine = line;
      } else {
        repetition.lastWrittenNanos = nowNanos;
      }
      if (repetitions.size() > MAX_PATTERN_COUNT) {
        writeSummary(repetitions.pollFirstEntry().getValue(), nowNanos);
      }
    }
    if (!isSuppressing) {
      output.accept(line);
    }
  }

  /** Writes the summaries that are due, or all of them if {@code isFinal}. */
  void writeSummaries(long nowNanos, boolean isFinal) {
    for (Repetition repetition : repetitions.values()) {
      if (isFinal || nowNanos - repetition.lastWrittenNanos >= INTERVAL.toNanos()) {
        writeSummary(repetition, nowNanos);
      }
    }
    repetitions.values().removeIf(entry -> nowNanos - entry.lastSeenNanos >= INTERVAL.toNanos());
  }

  private void writeSummary(Repetition repetition, long nowNanos) {
    if (repetition.suppressedCount > 0) {
      output.accept(repetition.lastLine + " (similarLineCount=" + repetition.suppressedCount + ")");
      repetition.suppressedCount = 0;
      repetition.lastWrittenNanos = nowNanos;
    }
  }
}
