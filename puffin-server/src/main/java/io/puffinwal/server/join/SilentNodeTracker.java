package io.puffinwal.server.join;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the nodes that this node cannot reach while one of its joins lacks answers (R21) and the
 * partition has no quorum. A health check may reach them, so it cannot find them itself. Not
 * thread-safe.
 */
final class SilentNodeTracker {
  /** A node must be silent in two successive samples, which leaves time to find a forwarder. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final NodeContext context;
  private final SourceAvailability availability;
  private final Supplier<Stream<Membership>> pendingJoins;
  private List<String> previousSample = List.of();
  private List<String> silentNodeIds = List.of();
  private boolean isSampleScheduled;

  SilentNodeTracker(
      NodeContext context,
      SourceAvailability availability,
      Supplier<Stream<Membership>> pendingJoins) {
    this.context = context;
    this.availability = availability;
    this.pendingJoins = pendingJoins;
  }

  /** Starts the sampling, which continues until no join is blocked. */
  void scheduleSample() {
    if (!isSampleScheduled) {
      isSampleScheduled = true;
      context.loop().schedule(SAMPLE_INTERVAL.toNanos(), this::takeSample);
    }
  }

  /** Omits a node that has answered since the last sample. */
  List<String> listSilentNodeIds() {
    return silentNodeIds.stream().filter(this::isSilent).toList();
  }

  private void takeSample() {
    isSampleScheduled = false;
    // The nodes that no join awaits yet decide whether trust-disks ends the wait.
    List<String> sample =
        pendingJoins.get().anyMatch(this::isBlocked)
            ? context.cluster().getState().nodes().keySet().stream().filter(this::isSilent).toList()
            : List.of();
    silentNodeIds = sample.stream().filter(previousSample::contains).toList();
    previousSample = sample;
    if (!sample.isEmpty()) {
      scheduleSample();
    }
  }

  private boolean isBlocked(Membership membership) {
    return !availability.hasResponsiveQuorum(membership)
        && !availability.hasResponsiveSources(membership);
  }

  private boolean isSilent(String nodeId) {
    return context.cluster().getState().nodes().containsKey(nodeId)
        && !availability.isResponsive(nodeId);
  }
}
