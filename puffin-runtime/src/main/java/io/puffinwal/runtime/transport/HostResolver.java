package io.puffinwal.runtime.transport;

import io.puffinwal.runtime.EventLoop;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Resolves a host name for every connection, off the loop, with at most one lookup per name in
 * progress. While lookups fail or are slow, the last known addresses are used; that is safe because
 * the handshake verifies which node was reached. Used only on the loop.
 */
final class HostResolver {

  /** A blocking lookup, such as {@link InetAddress#getAllByName}. */
  interface Lookup {
    InetAddress[] lookUpAddresses(String host) throws UnknownHostException;
  }

  private static final class HostState {
    List<InetAddress> addresses = List.of();
    List<Consumer<List<InetAddress>>> callbacks = new ArrayList<>();
    boolean isLookupPending;
  }

  private final EventLoop loop;
  private final Executor lookupExecutor;
  private final Lookup lookup;
  private final Map<String, HostState> statesByHost = new HashMap<>();

  HostResolver(EventLoop loop, Executor lookupExecutor, Lookup lookup) {
    this.loop = loop;
    this.lookupExecutor = lookupExecutor;
    this.lookup = lookup;
  }

  /**
   * Calls {@code callback} once, never during this call, with no address if {@code host} is
   * unknown. The order is random, so that reconnecting gets past an address that accepts
   * connections but is silent or belongs to another node.
   */
  void resolveHost(String host, Consumer<List<InetAddress>> callback) {
    HostState state = statesByHost.computeIfAbsent(host, key -> new HostState());
    state.callbacks.add(callback);
    if (!state.addresses.isEmpty()) {
      var callbacks = state.callbacks;
      loop.schedule(HedgedConnect.HEDGE_INTERVAL.toNanos(), () -> runCallbacks(state, callbacks));
    }
    if (!state.isLookupPending) {
      state.isLookupPending = true;
      lookupExecutor.execute(() -> runLookup(host, state));
    }
  }

  private void runLookup(String host, HostState state) {
    List<InetAddress> addresses = new ArrayList<>();
    try {
      Collections.addAll(addresses, lookup.lookUpAddresses(host));
    } catch (UnknownHostException e) {
      // The callbacks receive the last known addresses, or none.
    } finally {
      loop.execute(
          () -> {
            state.isLookupPending = false;
            if (!addresses.isEmpty()) {
              state.addresses = addresses;
            }
            runCallbacks(state, state.callbacks);
          });
    }
  }

  /** Invariant: {@code callbacks} is either the current list of {@code state} or empty. */
  private void runCallbacks(HostState state, List<Consumer<List<InetAddress>>> callbacks) {
    if (callbacks.isEmpty()) {
      return;
    }
    state.callbacks = new ArrayList<>();
    for (Consumer<List<InetAddress>> callback : callbacks) {
      List<InetAddress> addresses = new ArrayList<>(state.addresses);
      Collections.shuffle(addresses, new Random(loop.getRandom().nextLong()));
      callback.accept(addresses);
    }
    callbacks.clear();
  }
}
