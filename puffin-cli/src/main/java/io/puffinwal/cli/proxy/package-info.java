/** A TCP proxy that injects latency and partitions between the zones of a local cluster. */
@NullMarked
package io.puffinwal.cli.proxy;

import org.jspecify.annotations.NullMarked;
