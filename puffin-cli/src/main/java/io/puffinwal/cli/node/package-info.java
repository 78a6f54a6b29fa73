/** The {@code node} subcommands. */
@NullMarked
package io.puffinwal.cli.node;

import org.jspecify.annotations.NullMarked;
