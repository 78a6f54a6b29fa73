package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** A queue that never allocates, so that an error cannot lose an element. Not thread-safe. */
final class PendingAppendList {
  private @Nullable PendingAppend first;
  private @Nullable PendingAppend last;

  @Nullable PendingAppend getFirst() {
    return first;
  }

  void addFirst(PendingAppend append) {
    append.next = first;
    last = first == null ? append : last;
    first = append;
  }

  void addLast(PendingAppend append) {
    if (last == null) {
      first = append;
    } else {
      last.next = append;
    }
    last = append;
  }

  void removeFirst() {
    PendingAppend append = requireNonNull(first);
    first = append.next;
    last = first == null ? null : last;
    // A dead node in the old generation would otherwise keep its successors reachable.
    append.next = null;
  }
}
