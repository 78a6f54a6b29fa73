package io.puffinwal.server.repair;

import java.time.Duration;

/**
 * The pace of background repair.
 *
 * @param scanInterval a difference between voters is repaired after about one interval
 * @param bytesPerSecond the greatest rate at which a node copies missing records; unlimited by
 *     default
 * @param historyGracePeriod how long a substitute leaves history on its predecessor, which may
 *     return
 * @param recoveryDelay the time that an opener has to commit before a node competes with it (R25)
 */
public record RepairSettings(
    Duration scanInterval,
    long bytesPerSecond,
    Duration historyGracePeriod,
    Duration recoveryDelay) {
  public static final RepairSettings DEFAULT =
      new RepairSettings(
          Duration.ofSeconds(1), Long.MAX_VALUE, Duration.ofSeconds(10), Duration.ofSeconds(2));
}
