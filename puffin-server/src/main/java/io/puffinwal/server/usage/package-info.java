/** Reports and limits the retained bytes of each log. */
@NullMarked
package io.puffinwal.server.usage;

import org.jspecify.annotations.NullMarked;
