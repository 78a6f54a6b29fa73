package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk.IoClass;
import java.util.regex.Pattern;

/** The two streams of a store. File {@code n} of a stream starts at offset n * fileBytes. */
public enum StreamId {
  /** Group commits: new records, state changes and checkpoints. */
  JOURNAL("journal-", IoClass.JOURNAL),
  /** Long-lived records that compaction has sorted by log. */
  ARCHIVE("archive-", IoClass.MAINTENANCE);

  private static final int DIGIT_COUNT = 12;

  private final String prefix;
  private final Pattern fileNamePattern;
  private final IoClass writeClass;

  StreamId(String prefix, IoClass writeClass) {
    this.prefix = prefix;
    this.fileNamePattern = Pattern.compile(prefix + "[0-9]{" + DIGIT_COUNT + "}");
    this.writeClass = writeClass;
  }

  public static boolean isStreamFile(String fileName) {
    return JOURNAL.parseFileNumber(fileName) >= 0 || ARCHIVE.parseFileNumber(fileName) >= 0;
  }

  public String getFileName(long fileNumber) {
    String digits = Long.toString(fileNumber);
    return prefix + "0".repeat(DIGIT_COUNT - digits.length()) + digits;
  }

  /** Returns the number in {@code fileName}, or -1 if it is not a file of this stream. */
  public long parseFileNumber(String fileName) {
    return fileNamePattern.matcher(fileName).matches()
        ? Long.parseLong(fileName.substring(prefix.length()))
        : -1;
  }

  IoClass getWriteClass() {
    return writeClass;
  }
}
