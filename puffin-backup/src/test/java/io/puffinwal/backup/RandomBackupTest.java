package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** For other seeds, pass {@code -DfirstSeed=N -DseedCount=K}. */
@Tag("slow")
class RandomBackupTest {
  @Test
  void everyRestoreIsCompleteAndCausalUnderRandomFaults() {
    long firstSeed = Long.getLong("firstSeed", 0);
    long seedCount = Long.getLong("seedCount", 60);
    long restoreCount = 0;
    long staleUploadCount = 0;
    long expiredRunCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        var simulation = new BackupSimulation(seed);
        simulation.runSimulation();
        restoreCount += simulation.checkedRestoreCount;
        staleUploadCount += simulation.staleUploadCount;
        expiredRunCount += simulation.expiredRunCount;
      } catch (IOException | RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    System.out.printf(
        "restoreCount=%d staleUploadCount=%d expiredRunCount=%d%n",
        restoreCount, staleUploadCount, expiredRunCount);
    assertThat(restoreCount).isGreaterThan(10 * seedCount);
    assertThat(staleUploadCount).isPositive();
    assertThat(expiredRunCount).isPositive();
  }

  @Test
  void backupStopsOrRestoresExactlyAfterTheStoreHasLostObjects() {
    long firstSeed = Long.getLong("firstSeed", 0);
    long seedCount = Long.getLong("seedCount", 200);
    long stopCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        var simulation = new BackupSimulation(seed);
        simulation.runWithLoss();
        stopCount += simulation.isStopped ? 1 : 0;
      } catch (IOException | RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    System.out.printf("stopCount=%d seedCount=%d%n", stopCount, seedCount);
    assertThat(stopCount).isStrictlyBetween(0L, seedCount);
  }
}
