/**
 * Membership and assignment. An <i>item</i> is a name that needs one owner, such as a log. This
 * package assigns items, and a {@link io.puffinwal.ownership.internal.group.Worker} decides what
 * owning one means. Unless a class says otherwise, it is confined to the loop of its group.
 */
@NullMarked
package io.puffinwal.ownership.internal.group;

import org.jspecify.annotations.NullMarked;
