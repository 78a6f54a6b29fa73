/** Runs in which an operator's statement to {@code trust-disks} may be false, and loses records. */
@NullMarked
package io.puffinwal.simulation.statement;

import org.jspecify.annotations.NullMarked;
