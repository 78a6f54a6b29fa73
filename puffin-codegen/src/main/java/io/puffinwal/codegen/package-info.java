/** The annotation processor that turns message records into a codec and a schema file. */
@NullMarked
package io.puffinwal.codegen;

import org.jspecify.annotations.NullMarked;
