package io.puffinwal.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.ownership.internal.group.SnapshotLogNames;
import io.puffinwal.restore.SourceLog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a backup and a restore relate a snapshot log with a digest in its name to its log. */
class SnapshotNameTest {
  private static final String LONG_NAME = "ledger/" + "x".repeat(245);
  private static final SnapshotLogNames NAMES = new SnapshotLogNames("g");

  @ParameterizedTest
  @ValueSource(strings = {"x", "~", "\u00e9", "\u2028", "\ud83d\ude00"})
  void everyPrefixOfALogSelectsItsSnapshotLog(String character) {
    String logName = "ledger/" + character.repeat(248 / character.getBytes(UTF_8).length);
    for (int groupBytes = 1; groupBytes <= 64; groupBytes++) {
      String snapshotLog = new SnapshotLogNames("g".repeat(groupBytes)).getSnapshotLog(logName);

      assertThat(snapshotLog.getBytes(UTF_8)).hasSizeLessThanOrEqualTo(255);
      assertThat(LogSelection.mayServePrefix(snapshotLog, "other/")).isFalse();
      assertThat(LogSelection.mayServePrefix(snapshotLog, "ledger/other")).isFalse();
      for (int length = 0; length <= logName.length(); length++) {
        assertThat(LogSelection.mayServePrefix(snapshotLog, logName.substring(0, length))).isTrue();
      }
    }
  }

  @Test
  void shortNameThatEndsWithAUuidIsNoAbbreviation() {
    String logName = "ledger/~" + SnapshotLogNames.computeDigest("");

    assertThat(LogSelection.mayServePrefix(NAMES.getSnapshotLog(logName), "ledger/eu/")).isFalse();
  }

  @Test
  void restoreComparesALogWithTheLaterSnapshotOfBothNames() {
    var legacy = new RestoredSnapshot(NAMES.getLegacySnapshotLog(LONG_NAME), 5, false);
    var incomplete = new RestoredSnapshot(NAMES.getSnapshotLog(LONG_NAME), 0, true);
    var index = new SnapshotIndex(List.of(legacy, incomplete));

    assertThat(index.findSnapshotOutsideRange(createLog(5))).isNull();
    assertThat(index.findSnapshotOutsideRange(createLog(8)))
        .extracting(RestoredSnapshot::endSequence)
        .isEqualTo(5L);
  }

  private static SourceLog createLog(long truncationPoint) {
    return new SourceLog(LONG_NAME, truncationPoint, truncationPoint, 10, false, 1, 0, 0);
  }
}
