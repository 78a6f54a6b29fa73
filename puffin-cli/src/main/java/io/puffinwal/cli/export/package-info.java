/** The file format that {@code node export} writes and {@code log import} reads. */
@NullMarked
package io.puffinwal.cli.export;

import org.jspecify.annotations.NullMarked;
