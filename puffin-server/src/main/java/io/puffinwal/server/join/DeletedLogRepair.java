package io.puffinwal.server.join;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.replica.DeletedLogTable;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * R24: restores the states of an unreadable page of deleted logs from other zones, and removes the
 * page. All of them were committed before the repair began, so sources that are sufficient without
 * this node hold each of them or a later one. The node keeps voting on all other logs.
 */
final class DeletedLogRepair {
  private final NodeContext context;
  private final ReplicaTable table;
  private final DeletedLogTable.Page page;
  private final @Nullable LogName previousName;
  private final Partition partition;
  private final Membership membership;
  private final List<JoinSource> sources = new ArrayList<>();

  DeletedLogRepair(NodeContext context, DeletedLogTable.Page page) {
    this.context = context;
    this.page = page;
    previousName = page.findPreviousName();
    table = context.table();
    partition = table.getPartition(page.getPartition());
    membership = partition.getMembership();
  }

  /** Checks for unreadable pages after every {@code interval}, and repeats failed repairs. */
  static void startRepairs(
      NodeContext context, SourceAvailability availability, Duration interval) {
    Map<DeletedLogTable.Page, DeletedLogRepair> repairs = new HashMap<>();
    context
        .loop()
        .schedulePeriodically(
            interval,
            () -> {
              repairs.values().removeIf(repair -> !repair.isReading());
              for (DeletedLogTable.Page page :
                  List.copyOf(context.table().getDeletedLogs().getUnreadablePages())) {
                if (context.table().getPartition(page.getPartition()).isJoinSource()
                    && !repairs.containsKey(page)) {
                  DeletedLogRepair repair = new DeletedLogRepair(context, page);
                  repairs.put(page, repair);
                  repair.readSources(availability);
                }
              }
            });
  }

  private boolean isReading() {
    return sources.stream().anyMatch(source -> source.getStatus() == JoinSource.Status.READING);
  }

  private void readSources(SourceAvailability availability) {
    for (CommitSet.Entry entry : membership.commitSet().entries()) {
      if (!entry.nodeId().equals(table.getNodeId())) {
        sources.add(new JoinSource(context, availability, entry, partition, this::evaluateSources));
      }
    }
    sources.forEach(source -> source.startRange(previousName, page.getLastName()));
  }

  private void evaluateSources() {
    List<JoinSource> complete =
        sources.stream()
            .filter(source -> source.getStatus() == JoinSource.Status.COMPLETE)
            .toList();
    // A read error does not put this disk in the faulty minority. The page may hold the only intact
    // copy, so each quorum with this zone needs a continuous source.
    Membership sourceMembership =
        page.isLost() ? membership.markLost(table.getZoneIndex()) : membership;
    // With five zones, two damaged disks would otherwise wait for each other.
    for (JoinSource source : sources) {
      if (source.hasLostPage()) {
        sourceMembership = sourceMembership.markLost(source.getEntry().zoneIndex());
      }
    }
    if (page.isCurrent()
        && Objects.equals(page.findPreviousName(), previousName)
        && partition.isJoinSource()
        && partition.getMembership().generation() == membership.generation()
        && sourceMembership.coversAllQuorums(nodeId -> JoinSource.includesNode(complete, nodeId))) {
      complete.stream()
          .flatMap(source -> source.getStates().keySet().stream())
          .filter(page::coversId)
          .forEach(id -> restoreState(id, complete));
      if (!partition.hasConflict()) {
        table.getDeletedLogs().removePage(page);
      }
      sources.forEach(JoinSource::discard);
    }
  }

  private void restoreState(QuorumLogId id, List<JoinSource> completeSources) {
    if (table.findReplica(id) == null) {
      ReplicaState state =
          JoinSource.mergeStates(table, membership, id, ReplicaState.EMPTY, completeSources);
      if (state != null) {
        table.store(id, null, state, RecordBatch.createEmpty(0));
      }
    }
  }
}
