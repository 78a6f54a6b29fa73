/** The puffin command and the local cluster launcher. */
@NullMarked
package io.puffinwal.cli;

import org.jspecify.annotations.NullMarked;
