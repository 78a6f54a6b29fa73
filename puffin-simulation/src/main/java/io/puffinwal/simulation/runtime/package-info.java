/** Simulated time, processes, network and metadata store. One thread runs one simulation. */
@NullMarked
package io.puffinwal.simulation.runtime;

import org.jspecify.annotations.NullMarked;
