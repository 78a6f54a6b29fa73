/** The {@code consumer} subcommands. */
@NullMarked
package io.puffinwal.cli.consumer;

import org.jspecify.annotations.NullMarked;
