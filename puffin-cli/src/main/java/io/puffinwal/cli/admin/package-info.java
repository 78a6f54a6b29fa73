/** The connection that the {@code cluster} and {@code node} subcommands share. */
@NullMarked
package io.puffinwal.cli.admin;

import org.jspecify.annotations.NullMarked;
