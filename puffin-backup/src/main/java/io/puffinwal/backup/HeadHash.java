package io.puffinwal.backup;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fixes the history of a timeline through one watermark. Compaction does not change it.
 *
 * @param sha256 in hexadecimal, of the hash of each shard's first upload that reached the
 *     watermark. With retention, it also covers the logs and their untruncated records at the
 *     watermark
 */
public record HeadHash(int timeline, long watermarkMillis, String sha256) {
  private static final Pattern TEXT = Pattern.compile("([0-9]{1,6})-([0-9]{1,18})-([0-9a-f]{64})");

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static HeadHash parseHead(String text) {
    Matcher match = TEXT.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "A head hash has the form TIMELINE-MILLISECONDS-SHA256, as a verification prints it: value="
              + text);
    }
    return new HeadHash(
        Integer.parseInt(match.group(1)), Long.parseLong(match.group(2)), match.group(3));
  }

  @Override
  public String toString() {
    return timeline + "-" + watermarkMillis + "-" + sha256;
  }
}
