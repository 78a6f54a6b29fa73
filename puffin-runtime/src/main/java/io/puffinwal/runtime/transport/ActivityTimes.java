package io.puffinwal.runtime.transport;

import java.util.Arrays;
import java.util.Locale;

/**
 * The time of an event loop by activity: an enum constant such as a message type, or the class of a
 * task. The program's code bounds their number. Not thread-safe.
 */
final class ActivityTimes {
  private Object[] activities = new Object[16];
  private long[] durationsNanos = new long[activities.length];
  private int size;

  /** An iteration has few activities, so a linear search is faster than hashing. */
  @SuppressWarnings("ReferenceEquality") // Enum constants and classes are unique.
  void addTime(Object activity, long durationNanos) {
    for (int index = 0; index < size; index++) {
      if (activities[index] == activity) {
        durationsNanos[index] += durationNanos;
        return;
      }
    }
    if (size == activities.length) {
      activities = Arrays.copyOf(activities, 2 * size);
      durationsNanos = Arrays.copyOf(durationsNanos, 2 * size);
    }
    activities[size] = activity;
    durationsNanos[size++] = durationNanos;
  }

  void addTimes(ActivityTimes other) {
    for (int index = 0; index < other.size; index++) {
      addTime(other.activities[index], other.durationsNanos[index]);
    }
  }

  void clear() {
    size = 0;
  }

  /** Returns the name of the activity with the most time. There must be one. */
  String getLongestName() {
    int longestIndex = 0;
    for (int index = 1; index < size; index++) {
      longestIndex = durationsNanos[index] > durationsNanos[longestIndex] ? index : longestIndex;
    }
    return formatName(activities[longestIndex]);
  }

  /** Appends {@code " NAME=MICROSECONDS"} for each activity. */
  void appendTimes(StringBuilder text) {
    for (int index = 0; index < size; index++) {
      text.append(' ').append(formatName(activities[index]));
      text.append('=').append(durationsNanos[index] / 1000);
    }
  }

  /** A lambda or nested class has the name of the top-level class that declares it. */
  private static String formatName(Object activity) {
    return activity instanceof Class<?> type
        ? type.getNestHost().getSimpleName()
        : activity.toString().toLowerCase(Locale.ROOT);
  }
}
