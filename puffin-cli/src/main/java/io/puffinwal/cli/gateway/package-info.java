/** The {@code gateway} subcommands. */
@NullMarked
package io.puffinwal.cli.gateway;

import org.jspecify.annotations.NullMarked;
