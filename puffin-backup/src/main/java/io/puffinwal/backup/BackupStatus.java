package io.puffinwal.backup;

import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One timeline of a backup.
 *
 * @param earliestTime the earliest time that can be restored; null if there is no such limit
 * @param watermark the latest time that can be restored; null until the first copy has ended
 * @param recordCount all that were uploaded, including expired ones, like {@code payloadBytes}
 */
public record BackupStatus(
    int timeline,
    UUID clusterId,
    String logPrefix,
    @Nullable Instant earliestTime,
    @Nullable Instant watermark,
    long recordCount,
    long payloadBytes) {}
