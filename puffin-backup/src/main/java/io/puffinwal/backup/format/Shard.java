package io.puffinwal.backup.format;

import io.puffinwal.backup.store.ObjectStore;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.UUID;

/**
 * The objects of the logs in one consumer slot. They form one chain of numbered uploads.
 *
 * <pre>
 * timeline-000001/shard-07/uploads/LAST-FIRST       one upload, so FIRST = LAST
 * timeline-000001/shard-07/runs/LAST-FIRST          merged uploads
 * timeline-000001/shard-07/runs/LAST-base           what retention has kept of the uploads to LAST
 * timeline-000001/shard-07/parts/RUN.UUID.INDEX     the leading blocks of a large run
 * </pre>
 */
public record Shard(ObjectStore store, Timeline timeline, int index) {
  public String getUploadDirectory() {
    return getDirectory() + "uploads/";
  }

  public String getRunDirectory() {
    return getDirectory() + "runs/";
  }

  public String getPartDirectory() {
    return getDirectory() + "parts/";
  }

  public String getKey(RunId run) {
    return (run.isUpload() ? getUploadDirectory() : getRunDirectory()) + run.formatName();
  }

  /** {@code attemptId} is random, so that no two attempts to write a run share a part. */
  public String getPartKey(RunId run, UUID attemptId, int partIndex) {
    return getPartDirectory() + run.formatName() + "." + attemptId + "." + partIndex;
  }

  /** Returns the hash that precedes upload 0. It covers the timeline's description. */
  public String computeInitialHash() {
    MessageDigest digest = Sha256.createDigest();
    return HexFormat.of()
        .formatHex(digest.digest(timeline.encodeContent().writeInt(index).toByteArray()));
  }

  private String getDirectory() {
    return timeline.getDirectory() + "shard-" + RunId.padNumber(index, 2) + "/";
  }
}
