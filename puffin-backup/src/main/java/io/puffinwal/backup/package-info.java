/**
 * Continuous backup to an object store. {@link io.puffinwal.backup.Backup} reads one, and {@link
 * io.puffinwal.backup.BackupInstance} writes one.
 */
@NullMarked
package io.puffinwal.backup;

import org.jspecify.annotations.NullMarked;
