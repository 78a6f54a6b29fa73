package io.puffinwal.simulation;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.server.controller.ControllerSettings;
import io.puffinwal.server.node.NodeSettings;
import io.puffinwal.server.repair.RepairSettings;
import io.puffinwal.server.replica.DeletedLogSettings;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;

/** Draws the shape and the configuration of a seed's cluster and clients. */
final class RandomSettings {
  private RandomSettings() {}

  static ClusterSettings drawClusterSettings(RandomSource random, SeedProfile profile) {
    int zoneCount = random.pickInt(3, 3, 3, 3, 5);
    int nodesPerZone =
        zoneCount == 3 ? random.pickInt(1, 1, 2, 2, 3) : random.pickInt(1, 1, 1, 2, 2, 3);
    int partitionCount =
        switch (profile) {
          case MANY_LOGS -> 1;
          case MOVES -> 8;
          default -> random.pickInt(1, 2, 3, 4);
        };
    var settings =
        new ClusterSettings(
            zoneCount,
            profile == SeedProfile.MOVES ? Math.max(2, nodesPerZone) : nodesPerZone,
            partitionCount,
            random.pickInt(64, 128, 512),
            random.nextBoolean() ? 0 : random.nextDouble(0.5),
            drawStoreSettings(random, profile),
            drawNodeSettings(random, profile),
            drawNetworkProfile(random),
            SessionLimits.EMBEDDED);
    // A third of the seeds join in ranges of a few states.
    return settings.blockBytes() == 64
        ? settings.withSessionLimits(
            SessionLimits.EMBEDDED.withMaxJoinBytes(
                profile == SeedProfile.MANY_LOGS ? 256 << 10 : 8 << 10))
        : settings;
  }

  static void configureClient(RandomSource random, PuffinClientBuilder builder) {
    builder
        .setOperationTimeout(drawDuration(random, 300, 10_000))
        .setReadAheadBytes((int) random.drawLogUniform(1024, 1 << 20))
        .setMaxPendingBytes(random.pickInt(4 << 20, 256 << 20))
        .setMaxInFlightAppendsPerLog(random.pickInt(1, 3, 64, 64))
        .setMaxPendingAppendsPerLog(random.pickInt(8, 4096, 4096))
        .setMaxEntryItemCount(random.pickInt(1, 4, 16, 512))
        .setPlacementPolicy(
            random.drawChance(0.8) ? PlacementPolicy.AFFINITY : PlacementPolicy.HASH);
    // The seeds' zones have up to three nodes, which the default would count as small.
    if (random.drawChance(0.7)) {
      builder.setForwarding(1, random.pickInt(1, 2), drawDuration(random, 2000, 20_000));
    }
  }

  private static StoreSettings drawStoreSettings(RandomSource random, SeedProfile profile) {
    if (profile == SeedProfile.LARGE_RECORDS || profile == SeedProfile.MANY_LOGS) {
      return StoreSettings.createDefault(256 << 20)
          .withFileBytes(256 << 10)
          .withCacheBytes(1 << 20);
    }
    boolean mayFillDisks = profile == SeedProfile.FULL_DISKS;
    int fileBytes = mayFillDisks ? 4096 : random.pickInt(4096, 8192, 16_384, 32_768);
    return new StoreSettings(
        mayFillDisks ? random.pickInt(32, 48, 64) * fileBytes : 4 << 20,
        fileBytes,
        random.pickInt(0, 4096, 65_536),
        random.drawLogUniform(4096, mayFillDisks ? 16_384 : 131_072),
        drawDuration(random, 500, 10_000),
        random.pickInt(2, 4, 64),
        drawDuration(random, 1000, 20_000));
  }

  private static NodeSettings drawNodeSettings(RandomSource random, SeedProfile profile) {
    return new NodeSettings(
        "",
        drawDuration(random, 200, 1000),
        new RepairSettings(
            drawDuration(random, 100, 1000),
            random.drawLogUniform(
                profile == SeedProfile.LARGE_RECORDS ? 8 << 20 : 256 << 10, 64 << 20),
            drawDuration(random, 100, 3000),
            drawDuration(random, 1, 2000)),
        new ControllerSettings(
            drawDuration(random, 150, 1500),
            drawDuration(random, 300, 1000),
            drawDuration(random, 500, 3000),
            Duration.ofMillis(10),
            drawDuration(random, 200, 1000)),
        null,
        new DeletedLogSettings(
            random.pickInt(1, 1, 1, 2),
            drawDuration(random, 5, 1000),
            random.pickInt(1, 200, 4096),
            random.pickInt(0, 0, 4096)));
  }

  private static NetworkProfile drawNetworkProfile(RandomSource random) {
    boolean violatesTcp = random.drawChance(0.4);
    return new NetworkProfile(
        random.drawNanos(0.05, 3),
        random.drawNanos(0.02, 4),
        random.pickInt(512, 16_384, 1 << 20),
        drawProbability(random, 0.05),
        violatesTcp ? drawProbability(random, 0.1) : 0,
        violatesTcp ? drawProbability(random, 0.1) : 0,
        violatesTcp ? drawProbability(random, 0.2) : 0,
        drawProbability(random, 0.01),
        random.drawNanos(10, 3000));
  }

  private static double drawProbability(RandomSource random, double maximum) {
    return random.drawChance(0.4) ? 0 : maximum / random.drawLogUniform(1, 100);
  }

  private static Duration drawDuration(RandomSource random, long minMillis, long maxMillis) {
    return Duration.ofMillis(random.drawLogUniform(minMillis, maxMillis));
  }
}
