package io.puffinwal.migration;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.server.hold.CursorService;
import io.puffinwal.server.quorum.QuorumRequest;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies the cursor shards of format 2 to a quorum of each metadata log, one consumer at a time,
 * and then clears the consumer's {@link ConsumerRegistration#format2Id}. Until then, consumers'
 * calls wait, and no cap applies. Every step is idempotent. The first voter of the registry's
 * partition runs it. Not thread-safe.
 */
final class CursorMigration {
  private final NodeContext context;
  private final CursorService cursors;
  private final Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(10));
  private boolean isRunning;

  private CursorMigration(NodeContext context, CursorService cursors) {
    this.context = context;
    this.cursors = cursors;
  }

  static void start(NodeContext context, CursorService cursors) {
    var migration = new CursorMigration(context, cursors);
    context.cluster().addListener(_ -> migration.migrateNextConsumer());
  }

  /** The choice is random, so that a consumer whose partition has no quorum blocks no other. */
  private void migrateNextConsumer() {
    ClusterState state = context.cluster().getState();
    if (isRunning || !state.consumers().isMigrated() || !isFirstVoter(state)) {
      return;
    }
    List<ConsumerRegistration> consumers =
        state.consumers().registrations().stream()
            .filter(consumer -> consumer.format2Id() != 0)
            .toList();
    if (!consumers.isEmpty()) {
      isRunning = true;
      new Attempt(consumers.get(context.loop().getRandom().nextInt(consumers.size()))).readShard(0);
    }
  }

  private boolean isFirstVoter(ClusterState state) {
    return state.getMembership(QuorumLogId.REGISTRY_PARTITION).members().stream()
        .filter(Member::isVoter)
        .limit(1)
        .anyMatch(member -> member.nodeId().equals(context.table().getNodeId()));
  }

  private void finishAttempt() {
    isRunning = false;
    migrateNextConsumer();
  }

  private final class Attempt {
    private final ConsumerRegistration consumer;
    private final Map<Integer, List<StoreCursors.Cursor>> cursorsByPartition = new TreeMap<>();
    private final ArrayDeque<StoreCursors> requests = new ArrayDeque<>();

    Attempt(ConsumerRegistration consumer) {
      this.consumer = consumer;
    }

    void readShard(int shardIndex) {
      if (shardIndex == Format2Register.SHARD_COUNT) {
        cursorsByPartition.forEach(this::addRequests);
        sendNextRequest();
        return;
      }
      QuorumRequest.readState(
          context,
          context
              .cluster()
              .getState()
              .getMetadataLogId(Format2Register.getShardName(consumer.name(), shardIndex)),
          TrafficClass.BULK,
          state -> handleShard(shardIndex, state));
    }

    private void handleShard(int shardIndex, @Nullable ReplicaState state) {
      if (state == null) {
        backoff.scheduleRetry(context.loop(), CursorMigration.this::finishAttempt);
        return;
      }
      Format2Register shard = Format2Register.decodeValue(state);
      if (shard.consumerId() == consumer.format2Id()) {
        shard.cursors().entrySet().stream()
            .filter(cursor -> consumer.name().followsLog(cursor.getKey()))
            .map(cursor -> new StoreCursors.Cursor(cursor.getKey(), cursor.getValue()))
            .sorted(Comparator.comparing(StoreCursors.Cursor::log))
            .forEach(this::addCursor);
      }
      readShard(shardIndex + 1);
    }

    private void addCursor(StoreCursors.Cursor cursor) {
      int partition = context.cluster().getState().getMetadataLogId(cursor.log()).partition();
      cursorsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(cursor);
    }

    private void addRequests(int partition, List<StoreCursors.Cursor> partitionCursors) {
      for (int start = 0; start < partitionCursors.size(); start += StoreCursors.MAX_CURSOR_COUNT) {
        int end = Math.min(partitionCursors.size(), start + StoreCursors.MAX_CURSOR_COUNT);
        requests.add(
            new StoreCursors(partition, consumer.getId(), partitionCursors.subList(start, end)));
      }
    }

    private void sendNextRequest() {
      StoreCursors request = requests.poll();
      if (request == null) {
        backoff.resetDelay();
        context.cluster().update(this::clearFormat2Id, CursorMigration.this::finishAttempt);
        return;
      }
      new QuorumRequest(
              context,
              request.partition(),
              votes -> {
                if (votes.isEmpty()) {
                  backoff.scheduleRetry(context.loop(), CursorMigration.this::finishAttempt);
                } else {
                  sendNextRequest();
                }
              })
          .sendRequests(
              request,
              TrafficClass.BULK,
              onResponse -> cursors.storeMigratedCursors(request, onResponse));
    }

    private ClusterState clearFormat2Id(ClusterState state) {
      ConsumerRegistration current = state.consumers().findById(consumer.getId());
      return current == null || current.format2Id() != consumer.format2Id()
          ? state
          : state.withConsumers(state.consumers().putConsumer(current.clearFormat2Id()));
    }
  }
}
