package io.puffinwal.runtime.rpc;

import java.util.List;

/** Selects the paths of {@link CallChannel}s. */
public interface ForwardingPolicy {
  /** Returns true if calls to the node justify a connection of their own. */
  default boolean prefersDirect(String nodeId, String zone) {
    return true;
  }

  /** Returns the control channels to the forwarders of {@code zone}, the preferred one first. */
  default List<NodeChannel> listForwarders(String zone) {
    return List.of();
  }

  /** Reports that another forwarder has answered a request before {@code forwarder}. */
  default void handleSlowForwarder(String zone, NodeChannel forwarder) {}

  /**
   * R29: returns a number that changes whenever this process may have been cloned. No request is
   * repeated across such a change.
   */
  default long getContinuityLossCount() {
    return 0;
  }

  /** R29: returns true if a request may be repeated on the connection of {@code forwarder}. */
  default boolean isConfirmed(NodeChannel forwarder) {
    return true;
  }
}
