package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.WatchLogs;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one tail running for each log of a consumer that is not deleted. Runs on the consumer's
 * event loop.
 */
final class PrefixFollower implements PartitionWatch.Listener {
  private final ClusterView cluster;
  private final CallDispatcher dispatcher;
  private final CursorReader reader;
  private final Scope scope;
  private final ConsumerRegistration consumer;
  private final RegistrationCheck registration;
  private final PendingPages buffer;
  private final Map<String, FollowedLog> logs = new LinkedHashMap<>();

  PrefixFollower(
      CursorReader reader,
      CallDispatcher dispatcher,
      Scope scope,
      ConsumerRegistration consumer,
      RegistrationCheck registration,
      PendingPages buffer) {
    this.reader = reader;
    this.dispatcher = dispatcher;
    this.scope = scope;
    this.consumer = consumer;
    this.registration = registration;
    this.buffer = buffer;
    cluster = reader.cluster();
    scope.addEndListener(() -> logs.values().forEach(FollowedLog::cancelTail));
  }

  void start() {
    for (int partition = 0; partition < cluster.getState().partitions().size(); partition++) {
      var request = new WatchLogs(partition, consumer.name().logPrefix());
      new PartitionWatch(cluster, reader.reads(), scope, request, this).start();
    }
  }

  /** Returns the advance to {@code sequence}, or null unless the log's tail has reached it. */
  CursorWriter.@Nullable Advance findAdvance(String logName, long sequence) {
    FollowedLog followed = logs.get(logName);
    if (followed == null || followed.tail == null) {
      return null;
    }
    LogPosition position = followed.tail.findPosition(sequence);
    return position == null ? null : new CursorWriter.Advance(followed.cursor, position);
  }

  @Override
  public void handleListedLog(LogName log, ReplicaState metadataLog) {
    if (logs.containsKey(log.toString())) {
      handleChangedLog(log);
    } else if (!CursorReader.isAbsent(metadataLog)) {
      addLog(log).resumeAt(metadataLog);
    }
  }

  @Override
  public void handleChangedLog(LogName log) {
    FollowedLog followed = logs.get(log.toString());
    if (followed == null) {
      addLog(log).readMetadataLog();
    } else if (followed.isIdle) {
      followed.readMetadataLog();
    } else {
      followed.hasChanged = true;
    }
  }

  private FollowedLog addLog(LogName log) {
    FollowedLog followed = new FollowedLog(log);
    logs.put(followed.logName, followed);
    return followed;
  }

  /** A log that has a tail or is about to get one, unless it is idle. */
  private final class FollowedLog {
    private final LogName name;

    /** The same instance as in its pages, so that their lookups compare no characters. */
    private final String logName;

    private final CursorWriter.LogCursor cursor;
    private final Backoff backoff = new Backoff(Duration.ofMillis(1), Duration.ofSeconds(1));
    private @Nullable LogTail tail;
    private LogPosition startPosition = LogPosition.START;
    private boolean hasFailed;

    /** Whether the metadata log may have changed since its last read started. */
    boolean hasChanged;

    /** Whether it waits for a change after an unproven deletion, which must not repeat records. */
    boolean isIdle;

    FollowedLog(LogName name) {
      this.name = name;
      logName = name.toString();
      cursor = new CursorWriter.LogCursor(name);
    }

    private LogPosition getDeliveredPosition() {
      return tail == null ? LogPosition.START : tail.getDeliveredPosition();
    }

    void cancelTail() {
      if (tail != null) {
        tail.cancel();
      }
    }

    void readMetadataLog() {
      hasChanged = false;
      isIdle = false;
      reader.readMetadataLog(scope, name, this::resumeAt);
    }

    void resumeAt(ReplicaState metadataLog) {
      MetadataEntry entry =
          metadataLog.entry().length == 0
              ? MetadataEntry.NONE
              : EntryDecoder.decodeOrFail(metadataLog.getEntryBatch(), cluster, scope);
      if (entry == null) {
        return;
      }
      if (entry.isDeleted()) {
        if (failIfDeliveryIsLost(entry)) {
          return;
        }
        if (hasChanged) {
          readMetadataLog();
        } else if (tail == null || metadataLog.commit().equals(metadataLog.position())) {
          logs.remove(logName);
        } else {
          isIdle = true;
        }
        return;
      }
      if (metadataLog.cursors().getPosition(List.of(consumer.getId())).sequence() > 0) {
        cursor.markStored();
      }
      Cursors cursors = metadataLog.cursors();
      // An import's first sequence is not final until an entry has committed.
      boolean isStartUnproven =
          metadataLog.commit().end() == 0
              && streamPositions(cursors).allMatch(at -> at.sequence() < entry.retainedSequence());
      // Only an entry that is read after a cursor proves that the cursor's records are lost.
      if (isStartUnproven || !streamPositions(cursors).allMatch(entry::containsPosition)) {
        reader
            .reads()
            .queryLog(scope, name, LogQuery.Goal.ENTRY, view -> findStart(view.entry(), cursors));
      } else {
        findStart(entry, cursors);
      }
    }

    /** Returns the positions below which this instance need not deliver a record. */
    private Stream<LogPosition> streamPositions(Cursors cursors) {
      return Stream.of(getDeliveredPosition(), startPosition, cursors.getPosition(consumer.ids()));
    }

    /**
     * R26: an instance that has delivered a lost record cannot move back, because a commit by
     * sequence could then mean that record or its replacement.
     */
    private boolean failIfDeliveryIsLost(MetadataEntry entry) {
      LogPosition delivered = getDeliveredPosition();
      if (entry.containsPosition(delivered)) {
        return false;
      }
      scope.fail(
          new ClosedException(
              "Consumer stopped, because its log has lost a delivered record: logName=%s sequence=%d epoch=%d. Open it again, to receive the records that replace the lost ones."
                  .formatted(logName, delivered.sequence() - 1, delivered.epoch())));
      return true;
    }

    /** R26: a cursor that counts lost records moves back. */
    private void findStart(MetadataEntry entry, Cursors cursors) {
      if (failIfDeliveryIsLost(entry)) {
        return;
      }
      startPosition =
          streamPositions(cursors)
              .map(entry::rewindPosition)
              .reduce(LogPosition::max)
              .orElseThrow();
      LongConsumer onStored = stored -> skipTo(entry, stored, cursors.getRemovalVersion());
      if (hasFailed) {
        reader.findStoredSequence(scope, name, entry, startPosition.sequence(), onStored);
      } else {
        onStored.accept(entry.retainedSequence());
      }
    }

    /**
     * R26: this consumer's drop may have released the skipped records, or removed its cursor. It
     * must then fail, and neither skip nor repeat a record.
     */
    private void skipTo(MetadataEntry entry, long storedSequence, long removalVersion) {
      boolean skipsRecords = storedSequence > startPosition.sequence();
      if (skipsRecords) {
        startPosition = entry.findPosition(storedSequence);
      }
      if (skipsRecords || removalVersion > 0) {
        registration.confirmRegistration(removalVersion, () -> startTail(entry));
      } else {
        startTail(entry);
      }
    }

    private void startTail(MetadataEntry entry) {
      if (scope.isEnded()) {
        return;
      }
      long sequence = startPosition.sequence();
      var newTail =
          new LogTail(
              logName,
              entry,
              startPosition,
              getDeliveredPosition(),
              buffer,
              cause -> dispatcher.tryExecute(() -> handleTailEnd(cause)));
      tail = newTail;
      // One task per tail lets the earlier ones start, so that the client adds reader threads.
      dispatcher.tryExecute(
          () -> reader.reads().openReader(name).tailRecords(sequence).subscribe(newTail));
    }

    private void handleTailEnd(Throwable cause) {
      if (cause instanceof UnavailableException
          || cause instanceof TruncatedException
          || cause instanceof LogNotFoundException) {
        hasFailed = true;
        if (getDeliveredPosition().sequence() > startPosition.sequence()) {
          backoff.resetDelay();
        }
        backoff.scheduleRetry(cluster.getLoop(), this::readMetadataLog);
      } else {
        scope.fail(
            cause instanceof PuffinException failure
                ? failure
                : new ClosedException("Consumer stopped after an internal error: " + cause));
      }
    }
  }
}
