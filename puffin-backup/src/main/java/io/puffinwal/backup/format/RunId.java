package io.puffinwal.backup.format;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names a run: the consecutive uploads from {@code firstNumber} through {@code lastNumber}. The
 * bounds of merged runs are aligned, so two runs are either disjoint or nested.
 *
 * @param firstNumber {@link #BASE} for the run that retention has written
 */
public record RunId(long firstNumber, long lastNumber) {
  /** Precedes upload 0, so that a base contains every other run that it replaces. */
  public static final long BASE = -1;

  private static final Pattern NAME = Pattern.compile("([0-9]{12})-([0-9]{12}|base)");

  /** Returns null unless {@code name} is a result of {@link #formatName}. */
  public static @Nullable RunId parseName(String name) {
    Matcher match = NAME.matcher(name);
    if (!match.matches()) {
      return null;
    }
    long firstNumber = match.group(2).equals("base") ? BASE : Long.parseLong(match.group(2));
    long lastNumber = Long.parseLong(match.group(1));
    return firstNumber <= lastNumber ? new RunId(firstNumber, lastNumber) : null;
  }

  /** Returns a string that precedes exactly the names of the runs that reach {@code number}. */
  public static String formatNumber(long number) {
    return padNumber(number, 12);
  }

  static String padNumber(long number, int digitCount) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
  }

  public String formatName() {
    return formatNumber(lastNumber) + "-" + (isBase() ? "base" : formatNumber(firstNumber));
  }

  public boolean isUpload() {
    return firstNumber == lastNumber;
  }

  public boolean isBase() {
    return firstNumber == BASE;
  }

  public boolean containsRun(RunId other) {
    return firstNumber <= other.firstNumber && other.lastNumber <= lastNumber;
  }
}
