package io.puffinwal.server.report;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.ClientGroup;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.SecurityFindings;
import io.puffinwal.server.lifecycle.KeptCopies;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.RequestHandler;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import java.util.List;
import java.util.function.Supplier;

/**
 * Answers a health check after a poll of ZooKeeper's servers and a durable write, because a server
 * or an idle node's disk fails unnoticed.
 */
public record NodeCheckHandler(
    LogStore store,
    ReplicaTable table,
    MetadataStore metadataStore,
    KeptCopies keptCopies,
    String machineId,
    Supplier<SecurityFindings> securityFindings,
    Supplier<List<ClientGroup>> clients,
    Supplier<List<NodeCheck.FailedLink>> failedLinks,
    Supplier<List<String>> silentNodeIds)
    implements RequestHandler {
  @Override
  public void handleRequest(Session session, long requestId, Message request) {
    metadataStore.findUnavailableServers(
        servers -> verifyDiskAndRespond(session, requestId, servers));
  }

  private void verifyDiskAndRespond(
      Session session, long requestId, List<String> unavailableServers) {
    Runnable sendResponse =
        () -> session.respond(requestId, createCheck(session, unavailableServers));
    if (store.isVerifyingFiles()) {
      sendResponse.run();
    } else {
      store.verifyDisk(sendResponse);
    }
  }

  private NodeCheck createCheck(Session session, List<String> unavailableServers) {
    return new NodeCheck(
        machineId,
        metadataStore.isConnected(),
        unavailableServers,
        securityFindings.get(),
        store.isVerifyingFiles(),
        listUnreadablePartitions(),
        keptCopies.listPaths(),
        clients.get(),
        failedLinks.get(),
        findIncompleteLogName(session),
        silentNodeIds.get());
  }

  /** Once repair has copied all that it can, such a log is one that no node can complete. */
  private String findIncompleteLogName(Session session) {
    return table.getPartitions().stream()
        .filter(Partition::isVoter)
        .flatMap(partition -> partition.getIncompleteReplicas().stream().limit(1))
        .map(replica -> replica.getId().name())
        .filter(name -> session.getRights().isAllowed(MessageType.Right.READ, name))
        .findFirst()
        .map(LogName::toString)
        .orElse("");
  }

  private List<Integer> listUnreadablePartitions() {
    return table.getPartitions().stream()
        .filter(Partition::isJoinSource)
        .filter(
            partition -> !partition.getMembership().members().stream().allMatch(Member::isVoter))
        .filter(partition -> hasUnreadableTail(partition) || hasUnreadablePage(partition))
        .map(Partition::getIndex)
        .toList();
  }

  private static boolean hasUnreadableTail(Partition partition) {
    return partition.getIncompleteReplicas().stream()
        .map(Replica::getLog)
        .anyMatch(
            log ->
                log.findUnreadableIndex(log.getState().commit().end())
                    < log.getState().position().end());
  }

  private boolean hasUnreadablePage(Partition partition) {
    return table.getDeletedLogs().getUnreadablePages().stream()
        .anyMatch(page -> page.getPartition() == partition.getIndex() && !page.isLost());
  }
}
