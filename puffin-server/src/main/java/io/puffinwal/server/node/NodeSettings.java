package io.puffinwal.server.node;

import io.puffinwal.server.controller.ControllerSettings;
import io.puffinwal.server.repair.RepairSettings;
import io.puffinwal.server.replica.DeletedLogSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node's state machines.
 *
 * @param advertisedAddress the {@code host:port} that clients and peers connect to
 * @param joinSourceTimeout how long a join waits for a source that R21 does not require
 * @param zone the zone of this machine, which must be the registered one; null if not configured
 */
public record NodeSettings(
    String advertisedAddress,
    Duration joinSourceTimeout,
    RepairSettings repair,
    ControllerSettings controller,
    @Nullable String zone,
    DeletedLogSettings deletedLogs) {

  public static NodeSettings createDefault(String advertisedAddress) {
    return new NodeSettings(
        advertisedAddress,
        Duration.ofSeconds(1),
        RepairSettings.DEFAULT,
        ControllerSettings.DEFAULT,
        null,
        DeletedLogSettings.DEFAULT);
  }
}
