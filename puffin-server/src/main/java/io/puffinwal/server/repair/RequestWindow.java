package io.puffinwal.server.repair;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Bounds the outstanding requests per peer node, so that a slow peer delays no other. */
final class RequestWindow {
  private static final int MAX_OUTSTANDING_COUNT = 4;

  private static final class PeerWindow {
    final ArrayDeque<BooleanSupplier> waitingSenders = new ArrayDeque<>();
    int outstandingCount;
  }

  private final Map<String, PeerWindow> windowsByNodeId = new HashMap<>();

  /** Runs {@code sender} when there is room. If it returns true, a {@link #release} must follow. */
  void submit(String nodeId, BooleanSupplier sender) {
    PeerWindow window = windowsByNodeId.computeIfAbsent(nodeId, key -> new PeerWindow());
    window.waitingSenders.add(sender);
    runSenders(window);
  }

  void release(String nodeId) {
    PeerWindow window = Objects.requireNonNull(windowsByNodeId.get(nodeId));
    window.outstandingCount--;
    runSenders(window);
  }

  private static void runSenders(PeerWindow window) {
    while (window.outstandingCount < MAX_OUTSTANDING_COUNT && !window.waitingSenders.isEmpty()) {
      if (window.waitingSenders.removeFirst().getAsBoolean()) {
        window.outstandingCount++;
      }
    }
  }
}
