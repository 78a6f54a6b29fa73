package io.puffinwal.protocol.text;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats durations such as {@code 5s} and sizes such as {@code 8GiB}. Thread-safe. */
public final class Units {
  private record Unit(String symbol, long factor) {}

  private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([A-Za-z]*)");

  private static final List<Unit> DURATION_UNITS =
      List.of(
          new Unit("ns", 1),
          new Unit("us", 1_000),
          new Unit("ms", 1_000_000),
          new Unit("s", 1_000_000_000),
          new Unit("m", Duration.ofMinutes(1).toNanos()),
          new Unit("h", Duration.ofHours(1).toNanos()),
          new Unit("d", Duration.ofDays(1).toNanos()));

  private static final List<Unit> SIZE_UNITS =
      List.of(
          new Unit("KB", 1_000),
          new Unit("MB", 1_000_000),
          new Unit("GB", 1_000_000_000),
          new Unit("TB", 1_000_000_000_000L),
          new Unit("B", 1),
          new Unit("KiB", 1L << 10),
          new Unit("MiB", 1L << 20),
          new Unit("GiB", 1L << 30),
          new Unit("TiB", 1L << 40));

  private Units() {}

  /**
   * Parses a non-negative duration with a unit, such as {@code 500ms} or {@code 1.5s}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed or out of range
   */
  public static Duration parseDuration(String text) {
    return Duration.ofNanos(parseQuantity(text, DURATION_UNITS, "duration", "5s"));
  }

  /**
   * Parses a non-negative size with a unit, such as {@code 100B} or {@code 8GiB}, into bytes.
   *
   * @throws IllegalArgumentException if {@code text} is malformed or out of range
   */
  public static long parseByteSize(String text) {
    return parseQuantity(text, SIZE_UNITS, "size", "8GiB");
  }

  /** Formats {@code duration} in the largest unit that fits, rounded to one decimal. */
  public static String formatDuration(Duration duration) {
    return formatQuantity(duration.toNanos(), DURATION_UNITS, "s");
  }

  /** Formats {@code byteCount} in the largest binary unit that fits, rounded to one decimal. */
  public static String formatByteSize(long byteCount) {
    return formatQuantity(byteCount, SIZE_UNITS, "B");
  }

  private static long parseQuantity(String text, List<Unit> units, String kind, String example) {
    Matcher matcher = QUANTITY.matcher(text.strip());
    if (matcher.matches()) {
      if (matcher.group().equals("0")) {
        return 0;
      }
      for (Unit unit : units) {
        if (unit.symbol().equals(matcher.group(2))) {
          BigDecimal value =
              new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.factor()));
          if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException("%s '%s' is out of range".formatted(kind, text));
          }
          return value.setScale(0, RoundingMode.HALF_UP).longValueExact();
        }
      }
    }
    throw new IllegalArgumentException(
        "invalid %s '%s': expected a non-negative number with one of the units %s, such as %s"
            .formatted(kind, text, units.stream().map(Unit::symbol).toList(), example));
  }

  /** Uses the last entry of {@code units} whose factor is at most {@code value}. */
  private static String formatQuantity(long value, List<Unit> units, String zeroSymbol) {
    Unit selectedUnit = new Unit(zeroSymbol, 1);
    for (Unit unit : units) {
      if (unit.factor() <= Math.abs(value)) {
        selectedUnit = unit;
      }
    }
    String number = String.format(Locale.ROOT, "%.1f", (double) value / selectedUnit.factor());
    return number.replace(".0", "") + selectedUnit.symbol();
  }
}
