package io.puffinwal.simulation.cluster;

import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.access.RuleAccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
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
  /** Admits every client, but like a cluster with TLS only the nodes that are registered. */
  public static final AccessPolicy DEFAULT_ACCESS_POLICY =
      new AccessPolicy() {
        private final AccessPolicy nodePolicy =
            new RuleAccessPolicy(new TlsSettings(Path.of(""), Path.of(""), Path.of("")), List.of());

        @Override
        public Rights getRights(@Nullable String principal) {
          return ALLOW_ALL.getRights(principal);
        }

        @Override
        public boolean isUnregisteredNode(@Nullable String principal, Set<String> nodeIds) {
          return nodePolicy.isUnregisteredNode(principal, nodeIds);
        }
      };

  public static final NodeOverrides NONE =
      new NodeOverrides(DEFAULT_ACCESS_POLICY, NodeMetrics.NONE, true, null);
}
