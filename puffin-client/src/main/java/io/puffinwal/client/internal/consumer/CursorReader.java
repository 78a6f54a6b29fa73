package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.reader.LogLister;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.client.internal.reader.LogView;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.Format2Register;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds where consumers resume in a log. Not thread-safe. */
record CursorReader(ClusterView cluster, ReadService reads) {
  /**
   * Reads a log's latest entry, which may be uncommitted, and cursors that include every commit
   * that was acknowledged before.
   */
  void readMetadataLog(Scope scope, LogName name, Consumer<ReplicaState> onState) {
    readStates(
        scope,
        cluster.getState().getMetadataLogId(name),
        states -> onState.accept(states.stream().reduce(LogLister::mergeStates).orElseThrow()));
  }

  /**
   * Reads the cursors that {@code consumer} stored in format 2, which remain a lower bound. If
   * {@code onlyLog} is given, the result may omit any other.
   */
  void readFormat2Cursors(
      Scope scope,
      ConsumerRegistration consumer,
      @Nullable LogName onlyLog,
      Consumer<Map<LogName, Long>> onCursors) {
    int[] shardIndexes =
        IntStream.range(0, consumer.format2Id() == 0 ? 0 : Format2Register.SHARD_COUNT)
            .filter(index -> onlyLog == null || index == Format2Register.getShardIndex(onlyLog))
            .toArray();
    Map<LogName, Long> cursors = new HashMap<>();
    var countdown = new Countdown(shardIndexes.length, () -> onCursors.accept(cursors));
    for (int index : shardIndexes) {
      readMetadataLog(
          scope,
          Format2Register.getShardName(consumer.name(), index),
          state -> {
            Format2Register shard = Format2Register.decodeValue(state);
            cursors.putAll(shard.consumerId() == consumer.format2Id() ? shard.cursors() : Map.of());
            countdown.finishStep();
          });
    }
  }

  /**
   * Finds the first sequence from {@code sequence} on that nodes have not released. It is too low
   * if a later entry than {@code entry} has dropped a segment.
   */
  void findStoredSequence(
      Scope scope, LogName log, MetadataEntry entry, long sequence, LongConsumer onSequence) {
    long start = Math.max(sequence, entry.retainedSequence());
    Segment segment = entry.findSegment(start);
    if (segment == null) {
      onSequence.accept(start);
      return;
    }
    readStates(
        scope,
        segment.getId(log),
        states -> {
          long trimIndex = states.stream().mapToLong(ReplicaState::trimIndex).max().orElseThrow();
          long stored = Math.max(start, segment.startSequence() + trimIndex);
          if (segment.isClosed() && stored >= segment.endSequence()) {
            findStoredSequence(scope, log, entry, stored, onSequence);
          } else {
            onSequence.accept(stored);
          }
        });
  }

  /** Finds the position of each of {@code consumers} in {@code log}, which must exist. */
  void listLogCursors(
      Scope scope,
      LogName log,
      List<ConsumerRegistration> consumers,
      Consumer<List<ConsumerCursor>> onCursors) {
    readMetadataLog(
        scope,
        log,
        state ->
            reads.queryLog(
                scope,
                log,
                LogQuery.Goal.END,
                view -> {
                  if (view.isDeleted()) {
                    scope.fail(new LogNotFoundException(log.toString()));
                    return;
                  }
                  List<ConsumerCursor> results = new ArrayList<>();
                  var countdown = new Countdown(consumers.size(), () -> onCursors.accept(results));
                  for (ConsumerRegistration consumer : consumers) {
                    long cursor = state.cursors().getSequence(consumer.ids());
                    readFormat2Cursors(
                        scope,
                        consumer,
                        log,
                        format2Cursors ->
                            describeCursor(
                                scope,
                                consumer,
                                log,
                                view,
                                Math.max(cursor, format2Cursors.getOrDefault(log, 0L)),
                                result -> {
                                  results.add(result);
                                  countdown.finishStep();
                                }));
                  }
                }));
  }

  /** Only truncated records can have been released, so a cursor beyond them needs no request. */
  void describeCursor(
      Scope scope,
      ConsumerRegistration consumer,
      LogName log,
      LogView view,
      long cursor,
      Consumer<ConsumerCursor> onCursor) {
    LongConsumer onSequence =
        sequence ->
            onCursor.accept(
                new ConsumerCursor(
                    consumer.name().name(),
                    log.toString(),
                    sequence,
                    view.startSequence(),
                    view.endSequence()));
    if (cursor >= view.startSequence()) {
      onSequence.accept(cursor);
    } else {
      findStoredSequence(scope, log, view.entry(), cursor, onSequence);
    }
  }

  private void readStates(Scope scope, QuorumLogId id, Consumer<List<ReplicaState>> onStates) {
    Scope call = scope.createChild();
    reads.submitQuery(
        call,
        () ->
            new StatusCall(
                    cluster,
                    call,
                    new GetStatus(id, Long.MAX_VALUE),
                    votes -> {
                      call.end();
                      onStates.accept(votes.stream().map(vote -> vote.response().state()).toList());
                    })
                .start());
  }
}
