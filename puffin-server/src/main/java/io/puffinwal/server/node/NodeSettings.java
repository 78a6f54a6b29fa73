package io.puffinwal.server.node;

import io.puffinwal.server.controller.ControllerSettings;
import io.puffinwal.server.repair.RepairSettings;
import java.time.Duration;

/**
 * The settings of a node's state machines.
 *
 * @param advertisedAddress the {@code host:port} that clients and peers connect to
 * @param joinSourceTimeout how long a join waits for a source that R21 does not require
 */
public record NodeSettings(
    String advertisedAddress,
    Duration joinSourceTimeout,
    RepairSettings repair,
    ControllerSettings controller) {
  public static NodeSettings createDefault(String advertisedAddress) {
    return new NodeSettings(
        advertisedAddress,
        Duration.ofSeconds(1),
        RepairSettings.DEFAULT,
        ControllerSettings.DEFAULT);
  }
}
