/** Name resolution for the whole process, including ZooKeeper's library. */
@NullMarked
package io.puffinwal.cli.dns;

import org.jspecify.annotations.NullMarked;
