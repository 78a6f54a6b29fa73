/** The event loop of a group, and messages of any size in a log. */
@NullMarked
package io.puffinwal.ownership.internal.io;

import org.jspecify.annotations.NullMarked;
