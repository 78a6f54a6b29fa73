package io.puffinwal.simulation.cluster;

import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a scripted test changes about every node.
 *
 * @param isChecked false if clients send requests that the oracle has not seen them decide on
 * @param onFatalError receives the id and the error of a node that has stopped itself, which then
 *     stays down; if null, unexplained errors are violations, and a simulated operator restarts and
 *     removes nodes
 */
public record NodeOverrides(
    AccessPolicy accessPolicy,
    NodeMetrics metrics,
    boolean isChecked,
    @Nullable BiConsumer<String, Throwable> onFatalError) {
  public static final NodeOverrides NONE =
      new NodeOverrides(AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, true, null);
}
