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

  /** Returns the cursor of {@code logName} if its records below {@code sequence} were read. */
  CursorWriter.@Nullable LogCursor findCursor(String logName, long sequence) {
    FollowedLog followed = logs.get(logName);
    return followed != null && sequence <= followed.getNextSequence() ? followed.cursor : null;
  }

  /**
   * Returns the epoch of a record that this instance has delivered, or 0 if it is unknown. A
   * committed page's own epoch is no evidence, because an application can construct it.
   */
  long findDeliveredEpoch(String logName, long sequence) {
    FollowedLog followed = logs.get(logName);
    LogTail tail = followed == null ? null : followed.tail;
    return tail == null ? 0 : tail.findDeliveredEpoch(sequence);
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
    private Cursors.Cursor storedCursor = Cursors.Cursor.NONE;
    private long startSequence;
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

    long getNextSequence() {
      return Math.max(startSequence, tail == null ? 0 : tail.getNextSequence());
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
      if (CursorReader.isAbsent(metadataLog)) {
        if (hasChanged) {
          readMetadataLog();
        } else if (tail == null || metadataLog.commit().equals(metadataLog.position())) {
          logs.remove(logName);
        } else {
          isIdle = true;
        }
        return;
      }
      MetadataEntry entry = EntryDecoder.decodeOrFail(metadataLog.getEntryBatch(), cluster, scope);
      if (entry == null) {
        return;
      }
      if (metadataLog.cursors().getSequence(List.of(consumer.getId())) > 0) {
        cursor.markStored();
      }
      startSequence =
          Math.max(getNextSequence(), metadataLog.cursors().getSequence(consumer.ids()));
      storedCursor = metadataLog.cursors().getCursor(consumer.ids());
      long removalVersion = metadataLog.cursors().getRemovalVersion();
      if (metadataLog.commit().end() == 0 && entry.retainedSequence() > startSequence) {
        // An import's first sequence is not final until an entry has committed.
        reader
            .reads()
            .queryLog(
                scope,
                name,
                LogQuery.Goal.ENTRY,
                view -> skipReleased(view.entry(), removalVersion));
      } else {
        skipReleased(entry, removalVersion);
      }
    }

    private void skipReleased(MetadataEntry entry, long removalVersion) {
      LongConsumer onStored = stored -> skipTo(stored, removalVersion);
      if (hasFailed) {
        reader.findStoredSequence(scope, name, entry, startSequence, onStored);
      } else {
        onStored.accept(entry.retainedSequence());
      }
    }

    /**
     * R26: this consumer's drop may have released the skipped records, or removed its cursor. It
     * must then fail, and neither skip nor repeat a record.
     */
    private void skipTo(long storedSequence, long removalVersion) {
      if (storedSequence > startSequence || removalVersion > 0) {
        startSequence = Math.max(startSequence, storedSequence);
        registration.confirmRegistration(removalVersion, this::startTail);
      } else {
        startTail();
      }
    }

    private void startTail() {
      if (scope.isEnded()) {
        return;
      }
      long sequence = startSequence;
      var newTail =
          new LogTail(
              logName,
              sequence,
              storedCursor,
              tail,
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
        if (getNextSequence() > startSequence) {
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
