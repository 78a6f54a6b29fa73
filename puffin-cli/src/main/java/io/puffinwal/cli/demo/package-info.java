/** The {@code demo} subcommand. */
@NullMarked
package io.puffinwal.cli.demo;

import org.jspecify.annotations.NullMarked;
