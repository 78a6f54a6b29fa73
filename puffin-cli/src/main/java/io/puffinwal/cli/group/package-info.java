/** The {@code group} subcommands. */
@NullMarked
package io.puffinwal.cli.group;

import org.jspecify.annotations.NullMarked;
