/**
 * Restores logs and consumers into a cluster. A format implements {@link
 * io.puffinwal.restore.RestoreSource}, and passes it to {@link io.puffinwal.restore.Restorer}.
 */
@NullMarked
package io.puffinwal.restore;

import org.jspecify.annotations.NullMarked;
