/** The {@code puffin backup} subcommands. */
@NullMarked
package io.puffinwal.cli.backup;

import org.jspecify.annotations.NullMarked;
