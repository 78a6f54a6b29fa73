/** A whole cluster as background processes on one machine. */
@NullMarked
package io.puffinwal.cli.local;

import org.jspecify.annotations.NullMarked;
