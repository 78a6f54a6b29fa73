package io.puffinwal.client.internal.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * Passes events to short-lived watchers, which it adds and removes without hashing or allocation.
 * Not thread-safe.
 */
public final class CallList implements Watcher {
  /** A watcher that is in at most one list. It receives no reconnects. */
  public abstract static class Call implements Watcher {
    private int listIndex = -1;
  }

  private final List<Call> calls = new ArrayList<>();

  public void addCall(Call call) {
    call.listIndex = calls.size();
    calls.add(call);
  }

  /** Does nothing if {@code call} is not in the list. */
  public void removeCall(Call call) {
    if (call.listIndex >= 0) {
      Call last = calls.get(calls.size() - 1);
      calls.set(call.listIndex, last);
      last.listIndex = call.listIndex;
      calls.remove(calls.size() - 1);
      call.listIndex = -1;
    }
  }

  @Override
  public void handleTick() {
    List.copyOf(calls).forEach(Call::handleTick);
  }

  @Override
  public void handleStateChange() {
    List.copyOf(calls).forEach(Call::handleStateChange);
  }
}
