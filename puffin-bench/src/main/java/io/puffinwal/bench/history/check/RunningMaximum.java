package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.HistoryEntry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The running maximum of a value over the end times of history entries. Immutable. */
final class RunningMaximum {
  /** The value of an event that says nothing about the quantity. */
  static final long NO_VALUE = 0;

  private final NavigableMap<Long, Long> valuesByTime = new TreeMap<>();
  private final Map<String, NavigableMap<Long, Long>> valuesByRecorder = new HashMap<>();
  private final long clockErrorMicros;

  RunningMaximum(
      List<HistoryEntry> entries, ToLongFunction<Event> getValue, long clockErrorMicros) {
    this.clockErrorMicros = clockErrorMicros;
    entries.stream()
        .sorted(Comparator.comparingLong(HistoryEntry::computeEndMicros))
        .forEachOrdered(
            entry -> {
              long value = getValue.applyAsLong(entry.event());
              raiseValue(valuesByTime, entry, value);
              raiseValue(
                  valuesByRecorder.computeIfAbsent(entry.recorder(), _ -> new TreeMap<>()),
                  entry,
                  value);
            });
  }

  /** Returns the maximum among the entries that certainly ended before {@code entry} started. */
  long getValueBefore(HistoryEntry entry) {
    return Math.max(
        findValue(valuesByTime, entry.startMicros() - clockErrorMicros),
        findValue(
            valuesByRecorder.getOrDefault(entry.recorder(), new TreeMap<>()), entry.startMicros()));
  }

  /** Returns the maximum among the entries that possibly ended before {@code entry} ended. */
  long getPossibleValue(HistoryEntry entry) {
    return findValue(valuesByTime, entry.computeEndMicros() + clockErrorMicros + 1);
  }

  /** Returns the maximum among the entries that ended before {@code timeMicros} on their clocks. */
  long getValueAt(long timeMicros) {
    return findValue(valuesByTime, timeMicros);
  }

  private static void raiseValue(NavigableMap<Long, Long> values, HistoryEntry entry, long value) {
    if (value > findValue(values, Long.MAX_VALUE)) {
      values.put(entry.computeEndMicros(), value);
    }
  }

  private static long findValue(NavigableMap<Long, Long> values, long endMicrosExclusive) {
    Map.Entry<Long, Long> latest = values.lowerEntry(endMicrosExclusive);
    return latest == null ? NO_VALUE : latest.getValue();
  }
}
