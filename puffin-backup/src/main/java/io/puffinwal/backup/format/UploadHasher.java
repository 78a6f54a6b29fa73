package io.puffinwal.backup.format;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/**
 * Computes the hash of one upload from its content, so that a compaction does not change it. The
 * caller adds the logs in the order of their names, and each log's versions before its records. Not
 * thread-safe.
 */
public final class UploadHasher {
  private static final int LOG_TAG = 1;
  private static final int VERSION_TAG = 2;
  private static final int RECORD_TAG = 3;
  private static final int SUMMARY_TAG = 4;

  private final MessageDigest digest = Sha256.createDigest();
  private final Encoder fields = new Encoder();
  private String currentLogName = "";

  public void addVersion(String logName, LogVersion version) {
    version.encode(startItem(logName, VERSION_TAG));
    digestFields();
  }

  public void addRecord(String logName, StoredRecord stored) {
    byte[] payload = stored.record().payload();
    stored
        .encodeHeader(startItem(logName, RECORD_TAG))
        .writeLong(stored.record().sequence())
        .writeInt(payload.length);
    digestFields();
    digest.update(payload);
  }

  /** Returns {@code summary} with its hash. Ends the use of this object. */
  public UploadSummary finishUpload(String previousHash, UploadSummary summary) {
    summary.withHash(previousHash).encode(fields.writeInt(SUMMARY_TAG), List.of());
    digestFields();
    return summary.withHash(HexFormat.of().formatHex(digest.digest()));
  }

  private Encoder startItem(String logName, int tag) {
    if (!logName.equals(currentLogName)) {
      currentLogName = logName;
      fields.writeInt(LOG_TAG).writeString(logName);
    }
    return fields.writeInt(tag);
  }

  private void digestFields() {
    digest.update(fields.getArray(), 0, fields.getSizeBytes());
    fields.clearBytes();
  }
}
