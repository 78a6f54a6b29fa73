/** Random faults, within the fault model that docs/internals/simulation.md states. */
@NullMarked
package io.puffinwal.simulation.fault;

import org.jspecify.annotations.NullMarked;
