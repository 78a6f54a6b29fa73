package io.puffinwal.server.config;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.server.quota.Quota;
import java.util.ArrayList;
import java.util.List;

/** Reads and validates the list {@code quotas} of a node's configuration. */
final class QuotaConfig {
  static final String SPACE_KEY = "maxSpaceShare";
  static final String LOG_COUNT_KEY = "maxLogsPerNode";
  static final String RATE_KEY = "maxBytesPerSecondPerNode";
  static final List<String> KEYS = List.of("logPrefix", SPACE_KEY, LOG_COUNT_KEY, RATE_KEY);

  private QuotaConfig() {}

  static List<Quota> readQuotas(ConfigSection root) {
    List<ConfigSection> sections = root.getSections("quotas", KEYS);
    if (sections.size() > Quota.MAX_COUNT) {
      throw root.createError(
          "quotas",
          "the list has %d quotas; the limit is %d".formatted(sections.size(), Quota.MAX_COUNT));
    }
    List<Quota> quotas = new ArrayList<>();
    for (ConfigSection section : sections) {
      Quota quota = readQuota(section);
      if (quotas.stream().anyMatch(other -> other.logPrefix().equals(quota.logPrefix()))) {
        throw section.createError(
            "logPrefix",
            "'%s' has two quotas; put all its limits in one".formatted(quota.logPrefix()));
      }
      quotas.add(quota);
    }
    return quotas;
  }

  /** Returns the keys of the limits that {@code quota} sets. */
  static List<String> listLimitKeys(Quota quota) {
    List<String> keys = new ArrayList<>();
    if (quota.maxSpacePercent() != 0) {
      keys.add(SPACE_KEY);
    }
    if (quota.maxLogCount() != 0) {
      keys.add(LOG_COUNT_KEY);
    }
    if (quota.maxBytesPerSecond() != 0) {
      keys.add(RATE_KEY);
    }
    return keys;
  }

  private static Quota readQuota(ConfigSection section) {
    // A prefix that no name can have would limit nothing.
    section.getValue("logPrefix", text -> text.isEmpty() ? text : LogName.of(text));
    Quota quota =
        new Quota(
            section.getLogPrefix(),
            section.findValue(SPACE_KEY, QuotaConfig::parsePercent).orElse(0),
            section.findValue(LOG_COUNT_KEY, QuotaConfig::parseLogCount).orElse(0L),
            section.findValue(RATE_KEY, QuotaConfig::parseRate).orElse(0L));
    if (listLimitKeys(quota).isEmpty()) {
      throw section.createError(
          "logPrefix",
          "the quota for '%s' has no limit; set %s, %s or %s"
              .formatted(quota.logPrefix(), SPACE_KEY, LOG_COUNT_KEY, RATE_KEY));
    }
    return quota;
  }

  private static int parsePercent(String text) {
    if (!text.matches("([1-9][0-9]?|100)%")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a whole percentage from 1% to 100%");
    }
    return Integer.parseInt(text.replace("%", ""));
  }

  private static long parseLogCount(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw new IllegalArgumentException("'" + text + "' is not a number from 1 to 999999999");
    }
    return Long.parseLong(text);
  }

  private static long parseRate(String text) {
    long bytesPerSecond = Units.parseByteSize(text);
    if (bytesPerSecond == 0) {
      throw new IllegalArgumentException("must be greater than 0");
    }
    return bytesPerSecond;
  }
}
