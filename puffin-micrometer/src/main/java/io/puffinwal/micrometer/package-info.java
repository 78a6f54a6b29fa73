/** Exports a client's metrics to Micrometer. */
@NullMarked
package io.puffinwal.micrometer;

import org.jspecify.annotations.NullMarked;
