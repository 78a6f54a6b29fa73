package io.puffinwal.backup.format;

/** A log's last version and last record as of some upload. */
public record LogTail(LogVersion version, RecordFingerprint lastRecord) {
  /** Returns the sequence at which the log continues. */
  public long getEndSequence() {
    return Math.max(version.firstSequence(), lastRecord.sequence() + 1);
  }
}
