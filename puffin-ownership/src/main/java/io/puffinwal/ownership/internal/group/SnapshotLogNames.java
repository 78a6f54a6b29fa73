package io.puffinwal.ownership.internal.group;

import static io.puffinwal.ownership.internal.group.GroupLogNames.MAX_LOG_NAME_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names of the logs in which a group keeps its snapshots. Immutable.
 *
 * <p>The snapshots of LOG are in {@code _snapshots/GROUP/LOG}. If that exceeds 255 bytes, LOG is
 * replaced by {@code DIGEST} below feature level 7, and by {@code PREFIX~DIGEST} from that level
 * on. PREFIX is the longest prefix of LOG that fits, from which a backup can select its own logs.
 */
public record SnapshotLogNames(String groupName) {
  public static final String ROOT_PREFIX = "_snapshots/";

  /** What a name with a digest states: the log's name starts with {@code logPrefix}. */
  public record Abbreviation(String groupName, String logPrefix, String digest) {}

  private static final Pattern NAME_WITH_DIGEST =
      Pattern.compile(
          ROOT_PREFIX + "([^/]+)/(?:(.+)~)?([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})",
          Pattern.DOTALL);

  /** A prefix ends between two characters, and a character of UTF-8 has at most four bytes. */
  private static final int MIN_ABBREVIATED_NAME_BYTES = MAX_LOG_NAME_BYTES - 3;

  public static String computeDigest(String logName) {
    return UUID.nameUUIDFromBytes(logName.getBytes(UTF_8)).toString();
  }

  /** Returns null unless {@code snapshotLog} has the form of a name with a digest. */
  public static @Nullable Abbreviation parseAbbreviation(String snapshotLog) {
    Matcher matcher = NAME_WITH_DIGEST.matcher(snapshotLog);
    if (!matcher.matches()) {
      return null;
    }
    String logPrefix = matcher.group(2);
    if (logPrefix == null) {
      return new Abbreviation(matcher.group(1), "", matcher.group(3));
    }
    return snapshotLog.getBytes(UTF_8).length < MIN_ABBREVIATED_NAME_BYTES
        ? null
        : new Abbreviation(matcher.group(1), logPrefix, matcher.group(3));
  }

  /** Returns the name from feature level 7 on. */
  public String getSnapshotLog(String logName) {
    if (hasValidFullName(logName)) {
      return getFullName(logName);
    }
    String suffix = "~" + computeDigest(logName);
    CharBuffer name = CharBuffer.wrap(getFullName(logName));
    // The encoder stops before the first character that does not fit.
    UTF_8
        .newEncoder()
        .encode(name, ByteBuffer.allocate(MAX_LOG_NAME_BYTES - suffix.length()), true);
    return name.flip() + suffix;
  }

  /** Returns the name below feature level 7, which is the only one that release 0.4.0 reads. */
  public String getLegacySnapshotLog(String logName) {
    return getFullName(hasValidFullName(logName) ? logName : computeDigest(logName));
  }

  /** Returns true if the name is the same at all feature levels, and has no digest. */
  public boolean hasValidFullName(String logName) {
    return getFullName(logName).getBytes(UTF_8).length <= MAX_LOG_NAME_BYTES;
  }

  private String getFullName(String logName) {
    return ROOT_PREFIX + groupName + "/" + logName;
  }
}
