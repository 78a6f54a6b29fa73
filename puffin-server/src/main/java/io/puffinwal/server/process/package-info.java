/** A node as an operating system process: disk, sockets, ZooKeeper and admin endpoint. */
@NullMarked
package io.puffinwal.server.process;

import org.jspecify.annotations.NullMarked;
