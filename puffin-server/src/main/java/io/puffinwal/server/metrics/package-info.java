/** The Prometheus metrics of a node. No label holds a log name, principal or payload. */
@NullMarked
package io.puffinwal.server.metrics;

import org.jspecify.annotations.NullMarked;
