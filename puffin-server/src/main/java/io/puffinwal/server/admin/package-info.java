/** Health checks and operators' changes to the set of nodes, on both the client and the node. */
@NullMarked
package io.puffinwal.server.admin;

import org.jspecify.annotations.NullMarked;
