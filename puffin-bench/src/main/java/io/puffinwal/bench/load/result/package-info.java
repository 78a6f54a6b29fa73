/** Per-second measurements, result files, merging and reports. */
@NullMarked
package io.puffinwal.bench.load.result;

import org.jspecify.annotations.NullMarked;
