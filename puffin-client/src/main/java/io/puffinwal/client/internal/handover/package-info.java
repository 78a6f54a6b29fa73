/** Standbys, planned handovers and the warm-up, all built on the public API. */
@NullMarked
package io.puffinwal.client.internal.handover;

import org.jspecify.annotations.NullMarked;
