/** The {@code certificate} subcommands. */
@NullMarked
package io.puffinwal.cli.certificate;

import org.jspecify.annotations.NullMarked;
