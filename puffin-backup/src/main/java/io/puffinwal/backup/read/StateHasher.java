package io.puffinwal.backup.read;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.format.UploadHasher;
import io.puffinwal.backup.format.UploadSummary;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Hashes a shard's logs as they were at one watermark: the version of each, and its untruncated
 * records. Retention keeps those, so the result covers a base, which no upload's hash does.
 */
public final class StateHasher {
  private StateHasher() {}

  /**
   * Returns a SHA-256 hash in hexadecimal, which also covers that of the watermark's upload. The
   * result is arbitrary if the watermark has expired by the end of the call.
   */
  public static String computeHash(ShardReader reader, long watermarkMillis) throws IOException {
    try {
      return reader.runQuery(view -> computeHash(reader, view, watermarkMillis));
    } catch (IOException e) {
      if (reader.runQuery(ShardView::getExpiryMillis) < watermarkMillis) {
        throw e;
      }
      return "";
    }
  }

  private static String computeHash(ShardReader reader, ShardView view, long watermarkMillis)
      throws IOException {
    long lastUploadNumber = view.findUploadNumber(watermarkMillis);
    var hasher = new UploadHasher();
    for (Map.Entry<String, LogTail> log : new TreeMap<>(view.readLastTails()).entrySet()) {
      String name = log.getKey();
      LogVersion version = view.findVersion(name, watermarkMillis, lastUploadNumber);
      if (version != null) {
        hasher.addVersion(name, version);
        long startSequence =
            Math.max(version.truncationPoint(), view.getFirstSequence(name, log.getValue()));
        var scanner = new LogScanner(reader, name, startSequence, log.getValue().getEndSequence());
        while (scanner.hasNextRecord()) {
          StoredRecord record = scanner.readStoredRecord();
          if (record.uploadNumber() > lastUploadNumber) {
            break;
          }
          hasher.addRecord(name, record);
        }
      }
    }
    UploadSummary upload = view.findUploadsAround(watermarkMillis).getLast();
    return hasher.finishUpload(upload.hash(), upload).hash();
  }
}
