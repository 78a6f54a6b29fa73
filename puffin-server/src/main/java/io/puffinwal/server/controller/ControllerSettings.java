package io.puffinwal.server.controller;

import java.time.Duration;

/**
 * The timing of the controller. All nodes of a cluster should use the same values.
 *
 * @param eraInterval how often the era is raised; a tombstone lives for about three eras
 * @param stallTimeout how long a node may be silent or slow before its voters are replaced
 * @param restartTimeout the same for a node whose connections close, as they do in a restart
 * @param slowSyncThreshold the fsync latency below which a disk never counts as slow
 * @param recoveryDelay how long a replaced node must be healthy before partitions move back; it
 *     doubles with each repeated failure
 */
public record ControllerSettings(
    Duration eraInterval,
    Duration stallTimeout,
    Duration restartTimeout,
    Duration slowSyncThreshold,
    Duration recoveryDelay) {
  /** The production values. */
  public static final ControllerSettings DEFAULT =
      new ControllerSettings(
          Duration.ofSeconds(30),
          Duration.ofMillis(700),
          Duration.ofSeconds(10),
          Duration.ofMillis(10),
          Duration.ofSeconds(10));

  public ControllerSettings withEraInterval(Duration newEraInterval) {
    return new ControllerSettings(
        newEraInterval, stallTimeout, restartTimeout, slowSyncThreshold, recoveryDelay);
  }
}
