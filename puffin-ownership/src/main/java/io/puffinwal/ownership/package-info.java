/**
 * Owner groups, which divide logs among processes. Start at {@link
 * io.puffinwal.ownership.OwnerGroup}. Subpackages are internal and may change in any release.
 */
@NullMarked
package io.puffinwal.ownership;

import org.jspecify.annotations.NullMarked;
