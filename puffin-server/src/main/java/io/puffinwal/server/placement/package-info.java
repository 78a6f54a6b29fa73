/** Pure functions that decide which node votes for a zone in each partition. */
@NullMarked
package io.puffinwal.server.placement;

import org.jspecify.annotations.NullMarked;
