package io.puffinwal.backup;

import io.puffinwal.ownership.internal.group.SnapshotLogNames;
import io.puffinwal.ownership.internal.group.SnapshotLogNames.Abbreviation;

/** Relates an owner group's snapshot logs to its logs. See {@link SnapshotLogNames}. */
final class LogSelection {
  static final String SNAPSHOT_ROOT = SnapshotLogNames.ROOT_PREFIX;
  private static final String GROUP_ROOT = "_groups/";

  private LogSelection() {}

  static boolean isSnapshotLog(String logName) {
    return logName.startsWith(SNAPSHOT_ROOT);
  }

  /** Returns true if a consumer of {@code logPrefix} would receive an owner group's own logs. */
  static boolean includesInternalLogs(String logPrefix) {
    return !logPrefix.isEmpty()
        && (isOverlapping(logPrefix, SNAPSHOT_ROOT) || isOverlapping(logPrefix, GROUP_ROOT));
  }

  /** Returns true if some name starts with both prefixes. */
  static boolean isOverlapping(String prefix, String otherPrefix) {
    return prefix.startsWith(otherPrefix) || otherPrefix.startsWith(prefix);
  }

  /** Returns true unless the snapshots in {@code snapshotLog} are of a log outside the prefix. */
  static boolean mayServePrefix(String snapshotLog, String logPrefix) {
    if (getSubject(snapshotLog).startsWith(logPrefix)) {
      return true;
    }
    Abbreviation abbreviation = SnapshotLogNames.parseAbbreviation(snapshotLog);
    return abbreviation != null && logPrefix.startsWith(abbreviation.logPrefix());
  }

  /**
   * Returns the name, or its abbreviation, of the log whose snapshots {@code snapshotLog} holds.
   */
  static String getSubject(String snapshotLog) {
    return snapshotLog.substring(snapshotLog.indexOf('/', SNAPSHOT_ROOT.length()) + 1);
  }
}
