/** Compiles the request paths before a node joins its cluster. See journal/jvm-settings.md. */
@NullMarked
package io.puffinwal.server.warmup;

import org.jspecify.annotations.NullMarked;
