/** Fixtures that the tests of several modules share. Not part of the distribution. */
@NullMarked
package io.puffinwal.testing;

import org.jspecify.annotations.NullMarked;
