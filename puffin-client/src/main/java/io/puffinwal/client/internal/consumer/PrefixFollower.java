package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.ConsumerSlots;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.WatchLogs;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one tail running for each log of a consumer's slots that is not deleted. Runs on the
 * consumer's event loop.
 *
 * <p>Invariant: an assignment inherits nothing from an earlier one. The application may have
 * discarded the records that the earlier one delivered, so only the cursors say where it starts.
 */
final class PrefixFollower implements PartitionWatch.Listener {
  private record Assignment(long token, Scope scope, Set<FollowedLog> logs) {}

  private final ConsumerContext context;
  private final ClusterView cluster;
  private final Scope scope;
  private final Map<Integer, Assignment> assignmentBySlot = new TreeMap<>();
  private final Map<Integer, PartitionWatch> watchByPartition = new TreeMap<>();

  /** Includes the stopped logs of recent assignments, so that their last commits need no query. */
  private final Map<String, FollowedLog> logByName = new HashMap<>();

  PrefixFollower(ConsumerContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
    cluster = context.cluster();
    scope.addEndListener(
        () -> {
          watchByPartition.values().forEach(PartitionWatch::stop);
          assignmentBySlot
              .values()
              .forEach(assignment -> assignment.logs.forEach(FollowedLog::cancelTail));
        });
  }

  /** Starts all slots, without announcing them. */
  void followAllSlots() {
    IntStream.range(0, ConsumerSlots.SLOT_COUNT).forEach(slot -> addAssignment(slot, 0));
    IntStream.range(0, getPartitionCount()).forEach(this::watchPartition);
  }

  void assignSlot(int slot, long token) {
    if (!scope.isEnded()) {
      revokeSlot(slot);
      context.buffer().addEvent(new SlotAssigned(slot, token));
      addAssignment(slot, token);
      ConsumerSlots.streamPartitions(slot, getPartitionCount()).forEach(this::watchPartition);
    }
  }

  void revokeSlot(int slot) {
    Assignment assignment = scope.isEnded() ? null : assignmentBySlot.remove(slot);
    if (assignment == null) {
      return;
    }
    assignment.scope.end();
    assignment.logs.forEach(FollowedLog::cancelTail);
    context.buffer().addEvent(new SlotRevoked(slot, assignment.token));
    stopUnusedWatches();
    cluster
        .getLoop()
        .schedule(
            cluster.getSettings().operationTimeout().toNanos(),
            () -> assignment.logs.forEach(log -> logByName.remove(log.getLogName(), log)));
  }

  /** See {@link FollowedLog#findAdvance}. */
  CursorWriter.@Nullable Advance findAdvance(
      String logName, long sequence, @Nullable LogPosition readPosition) {
    FollowedLog followed = logByName.get(logName);
    return followed == null ? null : followed.findAdvance(sequence, readPosition);
  }

  /** Returns the assigned slots whose logs, also the deleted ones, have all been listed. */
  List<Integer> listStartedSlots() {
    return assignmentBySlot.keySet().stream()
        .filter(
            slot ->
                ConsumerSlots.streamPartitions(slot, getPartitionCount())
                    .mapToObj(watchByPartition::get)
                    .allMatch(watch -> watch != null && watch.isListed()))
        .toList();
  }

  /** Returns a scope that ends with the current assignment of {@code slot}. */
  Scope createSlotScope(int slot) {
    return requireNonNull(assignmentBySlot.get(slot)).scope.createChild();
  }

  /** Returns no logs for a slot that is not assigned. */
  List<FollowedLog> listLogs(int slot) {
    Assignment assignment = assignmentBySlot.get(slot);
    return assignment == null ? List.of() : List.copyOf(assignment.logs);
  }

  /** Returns the follower of a log of an assigned slot, and starts it if necessary. */
  FollowedLog followLog(LogName log) {
    FollowedLog followed = findRunningLog(log);
    if (followed == null) {
      followed = addLog(requireNonNull(findAssignment(log)), log);
      followed.readMetadataLog();
    }
    return followed;
  }

  @Override
  public void handleListedLog(LogName log, ReplicaState metadataLog) {
    Assignment assignment = findAssignment(log);
    if (assignment == null) {
      return;
    }
    FollowedLog followed = findRunningLog(log);
    if (followed != null) {
      followed.handleChange();
    } else if (!CursorReader.isAbsent(metadataLog) || context.clock() != null) {
      addLog(assignment, log).resumeAt(metadataLog);
    }
  }

  @Override
  public void handleChangedLog(LogName log) {
    Assignment assignment = findAssignment(log);
    if (assignment == null) {
      return;
    }
    FollowedLog followed = findRunningLog(log);
    if (followed != null) {
      followed.handleChange();
    } else {
      addLog(assignment, log).readMetadataLog();
    }
  }

  private @Nullable Assignment findAssignment(LogName log) {
    return context.consumer().holdsLog(log)
        ? assignmentBySlot.get(ConsumerSlots.computeSlot(log))
        : null;
  }

  private @Nullable FollowedLog findRunningLog(LogName log) {
    FollowedLog followed = logByName.get(log.toString());
    return followed == null || followed.isStopped() ? null : followed;
  }

  private FollowedLog addLog(Assignment assignment, LogName log) {
    var followed =
        new FollowedLog(
            context,
            assignment.scope,
            log,
            deleted -> {
              assignment.logs.remove(deleted);
              logByName.remove(deleted.getLogName());
            });
    assignment.logs.add(followed);
    logByName.put(followed.getLogName(), followed);
    return followed;
  }

  private void addAssignment(int slot, long token) {
    assignmentBySlot.put(slot, new Assignment(token, scope.createChild(), new LinkedHashSet<>()));
  }

  private void watchPartition(int partition) {
    PartitionWatch watch = watchByPartition.get(partition);
    if (watch != null) {
      watch.repeatListing();
    } else if (!scope.isEnded()) {
      var request = new WatchLogs(partition, context.consumer().name().logPrefix());
      watch = new PartitionWatch(cluster, context.reads(), scope, request, this);
      watchByPartition.put(partition, watch);
      watch.start();
    }
  }

  private void stopUnusedWatches() {
    Map<Integer, PartitionWatch> unusedWatches = new TreeMap<>(watchByPartition);
    for (int slot : assignmentBySlot.keySet()) {
      ConsumerSlots.streamPartitions(slot, getPartitionCount()).forEach(unusedWatches::remove);
    }
    watchByPartition.keySet().removeAll(unusedWatches.keySet());
    unusedWatches.values().forEach(PartitionWatch::stop);
  }

  private int getPartitionCount() {
    return cluster.getState().partitions().size();
  }
}
