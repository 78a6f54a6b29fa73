/** Quotas by log prefix, and what one node counts against them. */
@NullMarked
package io.puffinwal.server.quota;

import org.jspecify.annotations.NullMarked;
