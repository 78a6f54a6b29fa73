/** Access to the metadata store, which holds the cluster state and each node's disk mark. */
@NullMarked
package io.puffinwal.server.metadata;

import org.jspecify.annotations.NullMarked;
