package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.reader.LogLister;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Finds where consumers resume in a log. Not thread-safe. */
record CursorReader(ClusterView cluster, ReadService reads) {
  /** An uncommitted deletion counts too: consumers have committed every record before it. */
  static boolean isAbsent(ReplicaState metadataLog) {
    return metadataLog.entry().length == 0
        || MetadataEntryCodec.isDeletionRecord(metadataLog.entry());
  }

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
   * Finds the first sequence from {@code sequence} on that nodes have not released. It is too low
   * if a later entry than {@code entry} has dropped a segment.
   */
  void findStoredSequence(
      Scope scope, LogName log, MetadataEntry entry, long sequence, LongConsumer onSequence) {
    long start = Math.max(sequence, entry.retainedSequence());
    Predicate<Archive> containsStart = archive -> archive.containsSequence(start);
    if (entry.findArchive(containsStart) != null) {
      reads.queryLog(
          scope,
          log,
          LogQuery.Goal.ENTRY.withArchives(containsStart),
          view -> findStoredSequence(scope, log, view.entry(), start, onSequence));
      return;
    }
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

  /** Finds the position of each of {@code consumers} in {@code log}, or null if it is deleted. */
  void listLogCursors(
      Scope scope,
      LogName log,
      List<ConsumerRegistration> consumers,
      Consumer<@Nullable List<ConsumerCursor>> onCursors) {
    readMetadataLog(
        scope, log, state -> describeCursors(scope, log, consumers, state.cursors(), onCursors));
  }

  /**
   * Adds the log's range to each cursor. Passes null to {@code onCursors} if the log is deleted.
   */
  void describeCursors(
      Scope scope,
      LogName log,
      List<ConsumerRegistration> consumers,
      Cursors cursors,
      Consumer<@Nullable List<ConsumerCursor>> onCursors) {
    String logName = log.toString();
    reads.queryLog(
        scope,
        log,
        LogQuery.Goal.ofEnd(Long.MAX_VALUE),
        view -> {
          ToLongFunction<ConsumerRegistration> getCursor =
              consumer -> view.entry().findCommonEnd(cursors.getPosition(consumer.ids()));
          long minCursor = consumers.stream().mapToLong(getCursor).min().orElse(Long.MAX_VALUE);
          LongConsumer onStored =
              stored ->
                  onCursors.accept(
                      consumers.stream()
                          .map(
                              consumer ->
                                  new ConsumerCursor(
                                      consumer.name().name(),
                                      logName,
                                      Math.max(stored, getCursor.applyAsLong(consumer)),
                                      view.startSequence(),
                                      view.endSequence()))
                          .toList());
          if (view.isDeleted()) {
            onCursors.accept(null);
          } else if (minCursor < view.startSequence()) {
            findStoredSequence(scope, log, view.entry(), minCursor, onStored);
          } else {
            onStored.accept(0);
          }
        });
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
