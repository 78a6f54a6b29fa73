package io.puffinwal.backup.upload;

/**
 * The chain may lack what an uploader has written, because another one had used and compacted those
 * numbers during its pause. It must start again at the committed cursors.
 */
public final class StaleUploadException extends Exception {
  private static final long serialVersionUID = 1;

  StaleUploadException(int shardIndex, long uploadNumber) {
    super(
        "Another instance has taken the shard over: shard=%d uploadNumber=%d"
            .formatted(shardIndex, uploadNumber));
  }
}
