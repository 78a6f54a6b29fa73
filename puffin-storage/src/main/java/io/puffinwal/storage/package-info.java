/** The interface of a node's durable state and records. */
@NullMarked
package io.puffinwal.storage;

import org.jspecify.annotations.NullMarked;
