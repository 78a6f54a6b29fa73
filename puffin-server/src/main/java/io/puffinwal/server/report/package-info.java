/** What a node measures about itself, and how slow nodes are recognized from those reports. */
@NullMarked
package io.puffinwal.server.report;

import org.jspecify.annotations.NullMarked;
