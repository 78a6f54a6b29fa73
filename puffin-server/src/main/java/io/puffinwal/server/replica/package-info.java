/** The replicas of a node and the rules by which requests change them. */
@NullMarked
package io.puffinwal.server.replica;

import org.jspecify.annotations.NullMarked;
