/** The client's view of the cluster: state, connections, timeouts and counters. Internal. */
@NullMarked
package io.puffinwal.client.internal.cluster;

import org.jspecify.annotations.NullMarked;
