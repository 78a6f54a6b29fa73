/** Generates the load of one process and verifies what it reads back. */
@NullMarked
package io.puffinwal.bench.load.generator;

import org.jspecify.annotations.NullMarked;
