/** The {@code cluster} subcommands. */
@NullMarked
package io.puffinwal.cli.cluster;

import org.jspecify.annotations.NullMarked;
