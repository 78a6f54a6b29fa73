/** R19: brings every voter to the same state and records, and reclaims what is no longer needed. */
@NullMarked
package io.puffinwal.server.repair;

import org.jspecify.annotations.NullMarked;
