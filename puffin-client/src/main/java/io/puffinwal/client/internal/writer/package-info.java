/** Log ownership: opening, appending, rolling, truncating and fencing (R9-R15). Internal. */
@NullMarked
package io.puffinwal.client.internal.writer;

import org.jspecify.annotations.NullMarked;
