/** R18: fills a partition's vacancy by copying protocol state and uncommitted tails. */
@NullMarked
package io.puffinwal.server.join;

import org.jspecify.annotations.NullMarked;
