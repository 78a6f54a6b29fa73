/** Records a history by running a contended workload through the public client API only. */
@NullMarked
package io.puffinwal.bench.history.record;

import org.jspecify.annotations.NullMarked;
