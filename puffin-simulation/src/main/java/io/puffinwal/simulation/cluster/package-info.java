/** Production nodes and clients, wired to the simulated runtime and to the oracle. */
@NullMarked
package io.puffinwal.simulation.cluster;

import org.jspecify.annotations.NullMarked;
