/** The append path, from the application thread to the outcome. It has no class cycle. */
@NullMarked
package io.puffinwal.client.internal.append;

import org.jspecify.annotations.NullMarked;
