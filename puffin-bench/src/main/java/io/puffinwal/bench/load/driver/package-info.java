/**
 * The interface between the load generator and a log service, and its Puffin WAL implementation.
 */
@NullMarked
package io.puffinwal.bench.load.driver;

import org.jspecify.annotations.NullMarked;
