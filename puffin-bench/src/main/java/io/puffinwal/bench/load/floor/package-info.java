/** Probes for the network and disk latency below which no append can commit. */
@NullMarked
package io.puffinwal.bench.load.floor;

import org.jspecify.annotations.NullMarked;
