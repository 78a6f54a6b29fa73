package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.LegacyClient;
import io.puffinwal.protocol.message.NodeCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Infers the failed links of {@link LegacyClient}s, which reconnect to every voter of their open
 * segments. Two nodes' connections belong to one channel of a client if they share a writer id. A
 * connection that shares none, as after a restart, may belong to any channel on its host.
 */
final class LegacyWriterLinks {
  private record Connections(Map<String, List<LegacyClient>> clientsByHost, Set<Long> writerIds) {
    boolean hasAnyWriterId(LegacyClient client) {
      return client.writerIds().stream().anyMatch(writer -> writerIds.contains(writer.id()));
    }

    /** Returns true if a connection may share a channel with {@code client} of {@code source}. */
    boolean mayIncludeChannel(LegacyClient client, Connections source) {
      return hasAnyWriterId(client)
          || !clientsByHost.getOrDefault(client.host(), List.of()).stream()
              .allMatch(source::hasAnyWriterId);
    }
  }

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
      Connections source = collectConnections(check);
      for (LegacyClient client : check.legacyClients()) {
        for (LegacyClient.WriterId writer : client.writerIds()) {
          for (Member member : poll.state().getMembership(writer.partition()).members()) {
            Connections connections = connectionsByNodeId.get(member.nodeId());
            if (writer.isRecent()
                && member.isVoter()
                && connections != null
                && !connections.mayIncludeChannel(client, source)) {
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
    Connections connections = new Connections(new HashMap<>(), new HashSet<>());
    for (LegacyClient client : check.legacyClients()) {
      connections.clientsByHost.computeIfAbsent(client.host(), _ -> new ArrayList<>()).add(client);
      client.writerIds().forEach(writer -> connections.writerIds.add(writer.id()));
    }
    return connections;
  }
}
