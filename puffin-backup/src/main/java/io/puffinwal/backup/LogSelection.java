package io.puffinwal.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Relates an owner group's snapshot logs to its logs. The snapshots of LOG are in {@code
 * _snapshots/GROUP/LOG}, or under the UUID of LOG if that name would be too long.
 */
final class LogSelection {
  static final String SNAPSHOT_ROOT = "_snapshots/";
  private static final String GROUP_ROOT = "_groups/";
  private static final Pattern DIGEST =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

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
    String subject = getSubject(snapshotLog);
    return subject.startsWith(logPrefix) || DIGEST.matcher(subject).matches();
  }

  /** Returns the name, or the digest, of the log whose snapshots {@code snapshotLog} holds. */
  static String getSubject(String snapshotLog) {
    return snapshotLog.substring(snapshotLog.indexOf('/', SNAPSHOT_ROOT.length()) + 1);
  }

  static String computeDigest(String logName) {
    return UUID.nameUUIDFromBytes(logName.getBytes(UTF_8)).toString();
  }
}
