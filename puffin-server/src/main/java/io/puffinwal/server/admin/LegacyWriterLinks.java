package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.LegacyClient;
import io.puffinwal.protocol.message.NodeCheck;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Infers the failed links of {@link LegacyClient}s, which reconnect to every voter of their open
 * segments. A voter knows such a writer by its host or, because address translation can change
 * that, by an id that the writer sends to all voters.
 */
final class LegacyWriterLinks {
  private record Connections(Set<String> hosts, Set<Long> writerIds) {}

  private LegacyWriterLinks() {}

  /** Returns one link for each voter that lacks a connection from another voter's writer. */
  static List<NodeCheck.FailedLink> listLinks(ClusterPoll poll) {
    Map<String, Connections> connectionsByNodeId = new HashMap<>();
    poll.checks()
        .forEach(
            (nodeId, check) -> {
              if (check.hasAllLegacyClients()) {
                connectionsByNodeId.put(nodeId, collectConnections(check));
              }
            });
    Map<String, NodeCheck.FailedLink> linkByNodeId = new TreeMap<>();
    for (NodeCheck check : poll.checks().values()) {
      for (LegacyClient client : check.legacyClients()) {
        for (LegacyClient.WriterId writer : client.writerIds()) {
          for (Member member : poll.state().getMembership(writer.partition()).members()) {
            Connections connections = connectionsByNodeId.get(member.nodeId());
            if (writer.isRecent()
                && member.isVoter()
                && connections != null
                && !connections.hosts.contains(client.host())
                && !connections.writerIds.contains(writer.id())) {
              linkByNodeId.putIfAbsent(
                  member.nodeId(), new NodeCheck.FailedLink(member.nodeId(), client.host()));
            }
          }
        }
      }
    }
    return List.copyOf(linkByNodeId.values());
  }

  private static Connections collectConnections(NodeCheck check) {
    Connections connections = new Connections(new HashSet<>(), new HashSet<>());
    for (LegacyClient client : check.legacyClients()) {
      connections.hosts.add(client.host());
      client.writerIds().forEach(writer -> connections.writerIds.add(writer.id()));
    }
    return connections;
  }
}
