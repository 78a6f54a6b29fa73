/** The metrics endpoint of long-running commands. */
@NullMarked
package io.puffinwal.cli.metrics;

import org.jspecify.annotations.NullMarked;
