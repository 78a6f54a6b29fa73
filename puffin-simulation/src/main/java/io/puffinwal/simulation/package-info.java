/** Runs random simulations from seeds, and checks progress once their faults stop. */
@NullMarked
package io.puffinwal.simulation;

import org.jspecify.annotations.NullMarked;
