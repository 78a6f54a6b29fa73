package io.puffinwal.backup.format;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Selects the history that a reader keeps of a manifest. It always keeps the last upload, and each
 * log's tail and blocks.
 *
 * @param expiryMillis of a log's versions up to this time, only the last and the last deletion stay
 * @param keepsUpload selects the uploads before the last
 */
public record ManifestFilter(long expiryMillis, Predicate<UploadSummary> keepsUpload) {
  public static final ManifestFilter ALL = new ManifestFilter(Long.MIN_VALUE, _ -> true);

  /** Keeps the state at the run's end, whose size does not depend on the number of uploads. */
  public static final ManifestFilter END_STATE = new ManifestFilter(Long.MAX_VALUE, _ -> false);

  List<LogVersion> decodeVersions(Decoder input) {
    List<LogVersion> versions = new ArrayList<>();
    for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
      LogVersion next = LogVersion.decode(input);
      if (expiryMillis != Long.MIN_VALUE && next.timeMillis() <= expiryMillis) {
        versions.removeIf(version -> next.isDeleted() || !version.isDeleted());
      }
      versions.add(next);
    }
    return List.copyOf(versions);
  }
}
