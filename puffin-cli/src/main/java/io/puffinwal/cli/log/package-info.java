/** The {@code log} subcommands. */
@NullMarked
package io.puffinwal.cli.log;

import org.jspecify.annotations.NullMarked;
