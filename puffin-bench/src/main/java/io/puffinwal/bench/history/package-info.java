/** The history format: what clients asked a cluster, what it answered, and when. */
@NullMarked
package io.puffinwal.bench.history;

import org.jspecify.annotations.NullMarked;
