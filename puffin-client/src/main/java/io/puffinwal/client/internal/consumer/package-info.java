/** Consumers, their durable cursors and the records that they retain (R26). Internal. */
@NullMarked
package io.puffinwal.client.internal.consumer;

import org.jspecify.annotations.NullMarked;
