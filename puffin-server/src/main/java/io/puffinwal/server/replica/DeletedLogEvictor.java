package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the metadata replicas of one partition's deleted logs from memory to the {@link
 * DeletedLogTable}, in batches (R24). Not thread-safe.
 */
public final class DeletedLogEvictor {
  private final NodeContext context;
  private final DeletedLogSettings settings;
  private final Partition partition;
  private final DeletedLogTable deletedLogs;
  private final TreeSet<QuorumLogId> candidateIds = new TreeSet<>();

  /** The rest of the running batch. */
  private final TreeSet<QuorumLogId> batchIds = new TreeSet<>();

  private DeletedLogEvictor(NodeContext context, DeletedLogSettings settings, Partition partition) {
    this.context = context;
    this.settings = settings;
    this.partition = partition;
    deletedLogs = context.table().getDeletedLogs();
  }

  /** Starts an evictor for each partition. */
  public static void start(NodeContext context, DeletedLogSettings settings) {
    List<DeletedLogEvictor> evictors = new ArrayList<>();
    Consumer<Replica> listener =
        replica -> {
          // The evictor is a cache miss, which a truncation need not take.
          if (isEvictable(replica.getId(), replica.getState())) {
            evictors.get(replica.getPartition().getIndex()).addCandidate(replica.getId());
          }
        };
    for (Partition partition : context.table().getPartitions()) {
      evictors.add(new DeletedLogEvictor(context, settings, partition));
      partition.evictionListener = evictors.getLast()::startBatchIfFull;
      partition.getReplicasAfter(null).forEach(listener);
    }
    context.table().setMetadataLogListener(listener);
  }

  /**
   * Returns true for a committed deletion without a later promise. A quorum knows all of such a
   * state. Each voter evicts it at another time.
   */
  public static boolean isEvictable(QuorumLogId id, ReplicaState state) {
    return id.isMetadataLog()
        && state.isPositionAcknowledged()
        && state.commit().equals(state.position())
        // A page is one record. No correct client writes a deletion entry of this size.
        && state.entry().length <= Limits.MAX_RECORD_BYTES / 2
        && MetadataEntryCodec.isDeletionRecord(state.entry());
  }

  private void addCandidate(QuorumLogId id) {
    candidateIds.add(id);
    startBatchIfFull();
  }

  private void startBatchIfFull() {
    if (batchIds.isEmpty()
        && candidateIds.size() >= settings.batchLogCount()
        && partition.allowsEviction(candidateIds.first().name())) {
      while (!candidateIds.isEmpty() && partition.allowsEviction(candidateIds.first().name())) {
        batchIds.add(candidateIds.removeFirst());
      }
      scheduleEviction(/* isImmediate= */ !partition.isVoter());
    }
  }

  private void scheduleEviction(boolean isImmediate) {
    if (isImmediate) {
      // A join adds candidates in this group, and eviction must keep up with it.
      context.loop().executeInGroup(SchedulingGroup.RECOVERY, this::evictIntoNextPage);
    } else {
      context.loop().schedule(settings.evictionDelay().toNanos(), () -> scheduleEviction(true));
    }
  }

  private void evictIntoNextPage() {
    DeletedLogTable.Page page = findInsertionPage(batchIds.first());
    if (!partition.allowsEviction(batchIds.last().name())) {
      candidateIds.addAll(batchIds);
      batchIds.clear();
      startBatchIfFull();
    } else if (!context.table().getAdmissionPolicy().admitsCleanup()
        || deletedLogs.getUnreadablePages().contains(page)) {
      scheduleEviction(false);
    } else if (page == null || deletedLogs.isLoaded(page)) {
      evictIntoPage(page);
      if (batchIds.isEmpty()) {
        startBatchIfFull();
      } else {
        scheduleEviction(true);
      }
    } else {
      deletedLogs.loadPage(
          page,
          isLoaded -> {
            if (isLoaded) {
              evictIntoNextPage();
            } else {
              scheduleEviction(false);
            }
          });
    }
  }

  /** Returns null if {@code id} needs a new page, which then precedes any untrusted one. */
  private DeletedLogTable.@Nullable Page findInsertionPage(QuorumLogId id) {
    DeletedLogTable.Page page = deletedLogs.findInsertionPage(id);
    return page != null && partition.allowsEviction(page.getLastName()) ? page : null;
  }

  /** The page is written before the replicas are removed, so a crash keeps one of the two. */
  private void evictIntoPage(DeletedLogTable.@Nullable Page page) {
    List<Replica> replicas = new ArrayList<>();
    int entryBytes = 0;
    while (entryBytes < settings.pageBytes()
        && !batchIds.isEmpty()
        && findInsertionPage(batchIds.first()) == page) {
      Replica replica = context.table().findReplica(batchIds.removeFirst());
      if (replica != null && isEvictable(replica.getId(), replica.getState())) {
        replicas.add(replica);
        entryBytes += replica.getState().getVariableSizeBytes();
      }
    }
    if (!replicas.isEmpty()) {
      NavigableMap<LogName, ReplicaState> states = deletedLogs.copyStates(page);
      boolean hasChanged = false;
      for (Replica replica : replicas) {
        ReplicaState state = replica.getState();
        hasChanged |= !state.equals(states.put(replica.getId().name(), state));
      }
      if (hasChanged) {
        deletedLogs.rewritePage(partition.getIndex(), page, states);
      }
      replicas.forEach(context.table()::remove);
    }
  }
}
