/** The choice of partitions for new segments. Internal. */
@NullMarked
package io.puffinwal.client.internal.placement;

import org.jspecify.annotations.NullMarked;
