/** Runs the ZooKeeper servers that hold the cluster's metadata. */
@NullMarked
package io.puffinwal.cli.zookeeper;

import org.jspecify.annotations.NullMarked;
