package io.puffinwal.ownership;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished calls of one log, oldest first. The list is intrusive, so a call needs no map
 * entry and no hash code. Not thread-safe.
 */
final class PendingCalls<C extends PendingCalls.Call<C>> {
  /** An element of at most one list. */
  abstract static class Call<C extends Call<C>> {
    @Nullable C previous;
    @Nullable C next;
    boolean isListed;
  }

  private @Nullable C first;
  private @Nullable C last;
  private int count;

  int getCount() {
    return count;
  }

  @Nullable C getFirst() {
    return first;
  }

  List<C> listCalls() {
    List<C> calls = new ArrayList<>(count);
    for (C call = first; call != null; call = call.next) {
      calls.add(call);
    }
    return calls;
  }

  void addCall(C call) {
    call.isListed = true;
    call.previous = last;
    if (last == null) {
      first = call;
    } else {
      last.next = call;
    }
    last = call;
    count++;
  }

  /** Does nothing if {@code call} has already been removed. */
  void removeCall(C call) {
    if (!call.isListed) {
      return;
    }
    if (call.previous == null) {
      first = call.next;
    } else {
      call.previous.next = call.next;
    }
    if (call.next == null) {
      last = call.previous;
    } else {
      call.next.previous = call.previous;
    }
    call.previous = null;
    call.next = null;
    call.isListed = false;
    count--;
  }
}
