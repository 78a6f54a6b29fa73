/** R28: a client's estimate of the cluster's time. */
@NullMarked
package io.puffinwal.client.internal.clock;

import org.jspecify.annotations.NullMarked;
