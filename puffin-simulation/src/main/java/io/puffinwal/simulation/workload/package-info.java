/** Client processes that use the public API and pass every result to the oracle. */
@NullMarked
package io.puffinwal.simulation.workload;

import org.jspecify.annotations.NullMarked;
