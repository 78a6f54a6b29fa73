package io.puffinwal.backup.upload;

/**
 * The chain may lack what an uploader has written, because another one had used and compacted those
 * numbers during its pause, or because the store has lost it. It must start again at the committed
 * cursors.
 */
public final class StaleUploadException extends Exception {
  private static final long serialVersionUID = 1;

  StaleUploadException(int shardIndex, long uploadNumber) {
    super(
        "The chain lacks an upload, because another instance has taken the shard over or the store has lost it: shard=%d uploadNumber=%d"
            .formatted(shardIndex, uploadNumber));
  }
}
