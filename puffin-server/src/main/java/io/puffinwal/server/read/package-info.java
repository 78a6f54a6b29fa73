/** Serves records: range reads and subscriptions. */
@NullMarked
package io.puffinwal.server.read;

import org.jspecify.annotations.NullMarked;
