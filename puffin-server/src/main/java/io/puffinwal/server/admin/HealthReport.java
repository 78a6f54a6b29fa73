package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.ClientGroup;
import java.util.List;

/**
 * The result of a health check.
 *
 * @param clients the groups of all nodes that answered
 * @param causes why it is not safe to take a zone down
 * @param warnings findings that leave every partition fully replicated, such as a failed node that
 *     has been replaced
 */
public record HealthReport(
    ClusterState state,
    List<NodeStatus> nodes,
    List<ClientGroup> clients,
    List<HealthCause> causes,
    List<HealthCause> warnings) {
  public boolean isHealthy() {
    return causes.isEmpty();
  }
}
