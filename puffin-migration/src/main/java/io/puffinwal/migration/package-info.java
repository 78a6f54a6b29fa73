/**
 * Converts the data of earlier releases to what the other modules require: at least {@link
 * io.puffinwal.protocol.cluster.Release#MIN_FEATURE_LEVEL}, and consumers in the cluster state with
 * their cursors in the metadata logs. Start at {@link io.puffinwal.migration.ReleaseMigration}.
 *
 * <p>Records and metadata entries are not converted. Their decoders read every format, because
 * different bytes at one position of two replicas are a conflict (R22).
 */
@NullMarked
package io.puffinwal.migration;

import org.jspecify.annotations.NullMarked;
