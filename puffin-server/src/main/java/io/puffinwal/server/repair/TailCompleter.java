package io.puffinwal.server.repair;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.CommitTracker;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.storage.LogStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R7: relays an uncommitted tail to the other voters, and learns the commit position from their
 * acknowledgements. A dead writer's last records thereby become readable without a takeover.
 */
final class TailCompleter {
  private static final int MAX_RUNNING_COUNT = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final ReplicaTable table;
  private final LinkedHashSet<Replica> waitingReplicas = new LinkedHashSet<>();
  private final Set<Replica> runningReplicas = new HashSet<>();

  TailCompleter(NodeContext context) {
    this.context = context;
    table = context.table();
  }

  static boolean hasUncommittedTail(Replica replica) {
    return replica.getState().position().isAfter(replica.getState().commit());
  }

  void completeTail(@Nullable Replica replica) {
    if (replica != null && hasUncommittedTail(replica) && !runningReplicas.contains(replica)) {
      waitingReplicas.add(replica);
      startWaitingCompletions();
    }
  }

  private void startWaitingCompletions() {
    while (runningReplicas.size() < MAX_RUNNING_COUNT && !waitingReplicas.isEmpty()) {
      Replica replica = waitingReplicas.removeFirst();
      if (!replica.isRemoved() && replica.getPartition().isVoter() && hasUncommittedTail(replica)) {
        runningReplicas.add(replica);
        new Completion(replica).start();
      }
    }
  }

  private final class Completion {
    private final Replica replica;
    private final Partition partition;
    private final ReplicaState state;
    private final CommitTracker tracker;
    private int outstandingCount;
    private boolean isRetryable;
    private boolean isFinished;

    Completion(Replica replica) {
      this.replica = replica;
      partition = replica.getPartition();
      state = replica.getState();
      tracker = new CommitTracker(partition.getMembership().members().size());
      tracker.recordAcknowledgement(
          table.getZoneIndex(),
          partition.getMemberId(),
          partition.getGeneration(),
          replica.getAcknowledged());
    }

    /** Waits until this node's own acknowledgement is durable (R1), then reads the tail. */
    void start() {
      context.durability().runWhenDurable(() -> context.loop().execute(this::readTail));
    }

    private void readTail() {
      if (replica.isRemoved()) {
        finish();
      } else if (replica.getId().isMetadataLog()) {
        relayTail(state.getEntryBatch());
      } else {
        RangeCollector.collectRange(
            (start, end, callback) ->
                context
                    .store()
                    .readRecords(
                        replica.getLog(),
                        start,
                        end,
                        Limits.MAX_TAIL_BYTES,
                        LogStore.ReadPriority.TAIL,
                        callback),
            state.commit().end(),
            state.position().end(),
            outcome -> {
              if (outcome instanceof RangeCollector.Complete complete) {
                relayTail(complete.records());
              } else {
                finish();
              }
            });
      }
    }

    private void relayTail(RecordBatch tail) {
      List<Member> members = partition.getMembership().members();
      for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
        if (zoneIndex != table.getZoneIndex() && members.get(zoneIndex).isVoter()) {
          relayToVoter(zoneIndex, members.get(zoneIndex).nodeId(), tail);
        }
      }
      if (outstandingCount == 0) {
        finish();
      }
    }

    private void relayToVoter(int zoneIndex, String nodeId, RecordBatch tail) {
      NodeChannel channel = context.peers().getChannel(nodeId, TrafficClass.CONTROL);
      if (!channel.isResponsive()) {
        isRetryable = true;
        return;
      }
      Append append =
          new Append(replica.getId(), state.position().epoch(), state.commit(), 0, tail);
      outstandingCount++;
      channel.request(
          new Relay(table.getTombstoneGeneration(), append),
          TIMEOUT,
          response -> handleResponse(zoneIndex, response));
    }

    private void handleResponse(int zoneIndex, Message message) {
      outstandingCount--;
      if (message instanceof AppendResponse response) {
        tracker.recordAcknowledgement(
            zoneIndex, response.memberId(), response.generation(), response.acknowledged());
        // A higher promise is final: only the next open can settle the tail.
        isRetryable |= response.result() != Result.FENCED;
        if (response.result() == Result.DELETED && partition.isVoter()) {
          table.deleteIfPresent(replica.getId());
        }
      } else {
        isRetryable = true;
      }
      ClusterState confirmed = context.cluster().getConfirmedState().findState();
      Position commit =
          confirmed == null
              ? Position.ZERO
              : tracker.computeCommit(confirmed.getMembership(partition.getIndex()));
      if (!replica.isRemoved() && partition.isVoter()) {
        table.update(
            replica.getId(), own -> ReplicaRules.applyCommit(replica.getId(), own, commit));
      }
      if (outstandingCount == 0 || !state.position().isAfter(commit)) {
        finish();
      }
    }

    private void finish() {
      if (isFinished) {
        return;
      }
      isFinished = true;
      if (isRetryable && hasUncommittedTail(replica)) {
        table.markChanged(replica);
      }
      runningReplicas.remove(replica);
      startWaitingCompletions();
    }
  }
}
