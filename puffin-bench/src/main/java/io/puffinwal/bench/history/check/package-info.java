/** Checks a history against the guarantees. It depends on no other part of Puffin WAL. */
@NullMarked
package io.puffinwal.bench.history.check;

import org.jspecify.annotations.NullMarked;
