/** Values that clients, nodes and storage share: identities, positions, records and limits. */
@NullMarked
package io.puffinwal.protocol;

import org.jspecify.annotations.NullMarked;
