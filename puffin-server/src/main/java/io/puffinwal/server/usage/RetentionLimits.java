package io.puffinwal.server.usage;

import io.puffinwal.protocol.LogName;
import java.util.Map;

/**
 * Limits on the retained bytes of each log. The longest matching prefix applies.
 *
 * @param maxBytesByPrefix positive values; the empty prefix matches every log
 * @param maxHeldShare the share of a node that one consumer may hold, or 0 without a cap
 */
public record RetentionLimits(Map<String, Long> maxBytesByPrefix, double maxHeldShare) {
  public static final RetentionLimits NONE = new RetentionLimits(Map.of(), 0);

  public RetentionLimits {
    maxBytesByPrefix = Map.copyOf(maxBytesByPrefix);
  }

  /** Held records count only without a cap, so that with one no consumer can stop appends. */
  boolean countsHeldRecords() {
    return maxHeldShare == 0;
  }

  /** Returns the limit of the log {@code name}, or 0 if it has none. */
  long findLimitBytes(LogName name) {
    if (maxBytesByPrefix.isEmpty()) {
      return 0;
    }
    String text = name.toString();
    int matchLength = -1;
    long limitBytes = 0;
    for (Map.Entry<String, Long> limit : maxBytesByPrefix.entrySet()) {
      if (limit.getKey().length() > matchLength && text.startsWith(limit.getKey())) {
        matchLength = limit.getKey().length();
        limitBytes = limit.getValue();
      }
    }
    return limitBytes;
  }
}
