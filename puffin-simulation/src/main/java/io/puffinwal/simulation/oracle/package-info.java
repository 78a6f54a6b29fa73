/**
 * The safety checks. They see API results, messages, store operations and metadata writes, and
 * share no logic with the code that they check.
 */
@NullMarked
package io.puffinwal.simulation.oracle;

import org.jspecify.annotations.NullMarked;
