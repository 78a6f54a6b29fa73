/** Consumers' registrations and cursors, and the release of truncated records (R26). */
@NullMarked
package io.puffinwal.server.hold;

import org.jspecify.annotations.NullMarked;
