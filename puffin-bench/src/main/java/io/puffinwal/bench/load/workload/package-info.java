/** The workload file format and its validation. */
@NullMarked
package io.puffinwal.bench.load.workload;

import org.jspecify.annotations.NullMarked;
