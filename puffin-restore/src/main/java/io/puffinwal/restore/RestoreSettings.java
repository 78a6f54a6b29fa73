package io.puffinwal.restore;

import java.time.Duration;

/**
 * The settings of a {@link Restorer}.
 *
 * @param commitTimeout the restore fails if a log commits no record for this long
 * @param capsTimestamps whether a record that is dated in the future gets the current time, instead
 *     of failing the restore
 */
public record RestoreSettings(Duration commitTimeout, boolean capsTimestamps) {}
