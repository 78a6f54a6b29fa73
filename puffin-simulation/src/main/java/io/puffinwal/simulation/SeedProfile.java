package io.puffinwal.simulation;

import io.puffinwal.protocol.Limits;
import io.puffinwal.simulation.runtime.RandomSource;
import java.util.Arrays;

/** The load of a seed. The rare profiles reach limits that the common one is too small for. */
enum SeedProfile {
  COMMON(860),
  /** Enough nodes and partitions for logs to leave the voters that their writers cannot reach. */
  MOVES(50),
  /** The smallest capacity that a store allows, and more records than fit. */
  FULL_DISKS(80),
  /** Records up to the size limit, so that uncommitted tails reach theirs. */
  LARGE_RECORDS(6),
  /** Enough idle logs in one partition for joins and repair to need several pages. */
  MANY_LOGS(4);

  private final int weight;

  SeedProfile(int weight) {
    this.weight = weight;
  }

  static SeedProfile drawProfile(RandomSource random) {
    return random.pickWeighted(
        values(), Arrays.stream(values()).mapToInt(profile -> profile.weight).toArray());
  }

  int drawMaxPayloadBytes(RandomSource random) {
    return switch (this) {
      case FULL_DISKS -> 16_000;
      case LARGE_RECORDS -> Limits.MAX_RECORD_BYTES;
      default -> random.pickInt(16, 200, 2000, 20_000);
    };
  }

  long getPayloadBudgetBytes() {
    return switch (this) {
      case FULL_DISKS -> 600_000;
      case LARGE_RECORDS -> 24 << 20;
      default -> 300_000;
    };
  }

  int getIdleLogCount() {
    return this == MANY_LOGS ? 300 : 0;
  }
}
