/** The counting of votes on a node, always by a confirmed cluster state (R17, R23). */
@NullMarked
package io.puffinwal.server.quorum;

import org.jspecify.annotations.NullMarked;
