/** The {@code bench} subcommands. */
@NullMarked
package io.puffinwal.bench.load.command;

import org.jspecify.annotations.NullMarked;
