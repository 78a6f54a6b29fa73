/** Flags, exit codes and output formats that all subcommands share. */
@NullMarked
package io.puffinwal.console;

import org.jspecify.annotations.NullMarked;
