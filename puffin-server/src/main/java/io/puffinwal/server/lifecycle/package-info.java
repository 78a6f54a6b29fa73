/** How clusters are initialized and how nodes are registered, started and stopped (R20, R21). */
@NullMarked
package io.puffinwal.server.lifecycle;

import org.jspecify.annotations.NullMarked;
