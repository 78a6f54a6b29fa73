/** Queries and streams that never fence (R8, R13, R16). Internal. */
@NullMarked
package io.puffinwal.client.internal.reader;

import org.jspecify.annotations.NullMarked;
