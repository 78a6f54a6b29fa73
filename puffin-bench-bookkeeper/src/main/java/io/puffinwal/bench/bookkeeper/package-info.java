/** A BookKeeper driver for the load generator, and launchers for its servers. */
@NullMarked
package io.puffinwal.bench.bookkeeper;

import org.jspecify.annotations.NullMarked;
