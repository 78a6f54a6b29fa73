package io.puffinwal.server.usage;

import io.puffinwal.protocol.LogName;
import io.puffinwal.server.quota.Quota;
import java.util.List;
import java.util.Map;

/**
 * The limits that a running node reloads. The longest matching prefix applies.
 *
 * @param maxBytesByPrefix the retained bytes of each log, as positive values; the empty prefix
 *     matches every log that is not {@linkplain LogName#isInternal internal}
 * @param maxHeldShare the share of a node that one consumer may hold, or 0 without a cap
 */
public record RetentionLimits(
    Map<String, Long> maxBytesByPrefix, double maxHeldShare, List<Quota> quotas) {
  public static final RetentionLimits NONE = new RetentionLimits(Map.of(), 0);

  public RetentionLimits {
    maxBytesByPrefix = Map.copyOf(maxBytesByPrefix);
    quotas = List.copyOf(quotas);
  }

  /** Creates limits without quotas. */
  public RetentionLimits(Map<String, Long> maxBytesByPrefix, double maxHeldShare) {
    this(maxBytesByPrefix, maxHeldShare, List.of());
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
    // A snapshot log holds two snapshots during a save, and could free neither at a limit.
    int matchLength = name.isInternal() ? 0 : -1;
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
