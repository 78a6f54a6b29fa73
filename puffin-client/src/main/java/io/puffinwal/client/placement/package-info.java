/** The choice of partitions for new segments. Internal. */
@NullMarked
package io.puffinwal.client.placement;

import org.jspecify.annotations.NullMarked;
