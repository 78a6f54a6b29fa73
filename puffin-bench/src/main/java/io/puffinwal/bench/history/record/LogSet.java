package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.client.PuffinClient;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The logs that all recorders of a run share, named {@code prefix} plus an index.
 *
 * @param timeout the operation timeout of {@code client}
 */
public record LogSet(
    PuffinClient client, HistoryWriter history, Duration timeout, String prefix, int logCount) {
  private static final int PERMANENT_LOG_INTERVAL = 16;

  /** Returns the prefix of the logs of the run {@code runName}. */
  public static String createPrefix(String runName) {
    return "verify/" + runName + "/";
  }

  RecordedLog getLog(int logIndex) {
    return new RecordedLog(prefix + logIndex, client, history, timeout);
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
