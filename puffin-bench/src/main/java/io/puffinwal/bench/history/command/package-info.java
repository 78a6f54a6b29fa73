/** The subcommands that record and check a history. */
@NullMarked
package io.puffinwal.bench.history.command;

import org.jspecify.annotations.NullMarked;
