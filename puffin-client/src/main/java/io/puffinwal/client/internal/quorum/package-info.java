/** The client's side of one quorum log (R2-R8, R17), without knowledge of logs. Internal. */
@NullMarked
package io.puffinwal.client.internal.quorum;

import org.jspecify.annotations.NullMarked;
