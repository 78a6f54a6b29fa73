package io.puffinwal.bench.history;

/**
 * One line of a history file. The event took effect between {@code startMicros} and {@link
 * #computeEndMicros}, in microseconds since 1970 on the recorder's clock.
 *
 * @param recorder identifies the process, and so the clock
 * @param log the log's name, or {@link #NO_LOG} for an event of the whole cluster
 */
public record HistoryEntry(
    String recorder, String log, long startMicros, long durationMicros, Event event) {
  public static final String NO_LOG = "";

  public long computeEndMicros() {
    return startMicros + durationMicros;
  }
}
