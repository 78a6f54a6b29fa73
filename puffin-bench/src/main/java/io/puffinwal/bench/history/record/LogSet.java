package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.PuffinClient;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The logs that all recorders of a run share, named {@code prefix} plus an index.
 *
 * @param timeout the operation timeout of {@code client}
 */
public record LogSet(
    PuffinClient client,
    HistoryWriter history,
    Duration timeout,
    String prefix,
    int logCount,
    boolean hasConsumers) {
  private static final int PERMANENT_LOG_INTERVAL = 16;

  /** Returns the prefix of the logs of the run {@code runName}. */
  public static String createPrefix(String runName) {
    return "verify/" + runName + "/";
  }

  RecordedLog getLog(int logIndex) {
    return getLog(prefix + logIndex);
  }

  RecordedLog getLog(String name) {
    return new RecordedLog(name, client, history, timeout);
  }

  /**
   * Returns two consumers of the logs whose index starts with 1, and one of those whose index
   * starts with 2. In the other logs, truncations remove records at once.
   */
  List<ConsumerInfo> getConsumers() {
    return Stream.of("1a", "1b", "2a")
        .filter(suffix -> hasConsumers && suffix.charAt(0) - '0' < logCount)
        .map(suffix -> new ConsumerInfo(prefix + suffix, prefix + suffix.charAt(0)))
        .toList();
  }

  /** Returns a log index with a skew, so that some logs are contended and others mostly idle. */
  int chooseLogIndex(RandomGenerator random) {
    return (int) (logCount * Math.pow(random.nextDouble(), 3));
  }

  /** Returns the log index that every recorder derives from {@code timeSlot}. */
  int computeSharedLogIndex(long timeSlot) {
    return chooseLogIndex(new SplittableRandom(timeSlot));
  }

  /** Returns whether the log is never truncated, so that the final read covers all its records. */
  static boolean isPermanent(int logIndex) {
    return logIndex % PERMANENT_LOG_INTERVAL == PERMANENT_LOG_INTERVAL / 4;
  }
}
