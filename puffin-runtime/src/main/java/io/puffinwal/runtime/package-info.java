/**
 * The clock, scheduler, randomness and network that protocol state machines run on. Production and
 * the simulator supply their own implementations.
 */
@NullMarked
package io.puffinwal.runtime;

import org.jspecify.annotations.NullMarked;
