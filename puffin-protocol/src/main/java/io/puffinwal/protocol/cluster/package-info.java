/** The cluster state: nodes, partition membership and the quorum rule. */
@NullMarked
package io.puffinwal.protocol.cluster;

import org.jspecify.annotations.NullMarked;
