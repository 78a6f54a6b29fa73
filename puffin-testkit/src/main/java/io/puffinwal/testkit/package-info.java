/** An in-process cluster for an application's tests. */
@NullMarked
package io.puffinwal.testkit;

import org.jspecify.annotations.NullMarked;
