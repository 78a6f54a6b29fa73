package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.consumer.ChangeReporter.KnownEntry;
import io.puffinwal.client.internal.consumer.ChangeReporter.Observation;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.protocol.ConsumerSlots;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One log of a consumer during one assignment of its slot. It has a tail or is about to get one,
 * unless it is idle. Runs on the consumer's event loop.
 */
final class FollowedLog {
  private final ConsumerContext context;
  private final Scope scope;
  private final LogName name;
  private final Consumer<FollowedLog> onDeleted;

  /** The same instance as in its pages, so that their lookups compare no characters. */
  private final String logName;

  private final CursorWriter.LogCursor cursor;
  private final Backoff backoff = new Backoff(Duration.ofMillis(1), Duration.ofSeconds(1));

  /** Null unless the consumer reports changes. */
  private final @Nullable ChangeReporter changes;

  private @Nullable LogTail tail;
  private Cursors.Cursor storedCursor = Cursors.Cursor.NONE;
  private long startSequence;
  private boolean hasFailed;

  /** Whether the metadata log may have changed since its last read started. */
  private boolean hasChanged;

  /** Whether it waits for a change after an unproven deletion, which must not repeat records. */
  private boolean isIdle;

  /** {@code scope} is that of the assignment. {@code onDeleted} ends the use of this object. */
  FollowedLog(ConsumerContext context, Scope scope, LogName name, Consumer<FollowedLog> onDeleted) {
    this.context = context;
    this.scope = scope;
    this.onDeleted = onDeleted;
    this.name = name;
    logName = name.toString();
    cursor = new CursorWriter.LogCursor(name);
    changes = context.clock() == null ? null : new ChangeReporter(context.buffer(), logName);
  }

  LogName getName() {
    return name;
  }

  /** Valid only if the consumer reports changes. */
  ChangeReporter getChanges() {
    return requireNonNull(changes);
  }

  /**
   * Returns the sequence of the next record that the log adds to the stream, or 0 before its start.
   */
  long getNextSequence() {
    return tail == null ? 0 : tail.getNextSequence();
  }

  /** See {@link ChangeReporter#tryReport}. */
  boolean tryReport(Observation observation) {
    return tail == null
        ? getChanges().tryReport(observation, 0)
        : tail.runBetweenPages(sequence -> getChanges().tryReport(observation, sequence));
  }

  /**
   * With periodic delivery, delivers the records of {@code observation} and pushes no later ones. A
   * tail that starts afterwards receives pushes until the next call.
   */
  void requestRecords(Observation observation, long committedEndSequence) {
    if (tail != null && context.hasPeriodicDelivery()) {
      tail.requestRecords(
          observation.endSequence(), observation.entry().findOpenSegment(), committedEndSequence);
    }
  }

  /** Receives pushes until the next {@link #requestRecords}. */
  void resumePushes() {
    if (tail != null) {
      tail.requestRecords(Long.MAX_VALUE, null, 0);
    }
  }

  String getLogName() {
    return logName;
  }

  /** Returns true once its assignment has ended. */
  boolean isStopped() {
    return scope.isEnded();
  }

  /** Returns the cursor if the records below {@code sequence} were read. */
  CursorWriter.@Nullable LogCursor findCursor(long sequence) {
    return sequence <= getResumeSequence() ? cursor : null;
  }

  /** Returns 0 unless {@code sequence} was delivered in the latest delivered epoch. */
  long findDeliveredEpoch(long sequence) {
    return tail == null ? 0 : tail.findDeliveredEpoch(sequence);
  }

  void handleChange() {
    if (isIdle) {
      readMetadataLog();
    } else {
      hasChanged = true;
    }
  }

  private long getResumeSequence() {
    return Math.max(startSequence, getNextSequence());
  }

  void cancelTail() {
    if (tail != null) {
      tail.cancel();
    }
  }

  void readMetadataLog() {
    if (scope.isEnded()) {
      return;
    }
    hasChanged = false;
    isIdle = false;
    context.cursorReader().readMetadataLog(scope, name, this::resumeAt);
  }

  void resumeAt(ReplicaState metadataLog) {
    MetadataEntry entry =
        metadataLog.entry().length == 0
            ? MetadataEntry.NONE
            : EntryDecoder.decodeOrFail(metadataLog.getEntryBatch(), context.cluster(), scope);
    if (entry == null) {
      return;
    }
    boolean isProven = metadataLog.commit().equals(metadataLog.position());
    if (changes == null || isProven) {
      resumeAtEntry(entry, metadataLog.commit(), isProven, metadataLog.cursors());
    } else {
      // A reported change must be final.
      context
          .reads()
          .queryLog(
              scope,
              name,
              LogQuery.Goal.ENTRY,
              view ->
                  resumeAtEntry(
                      view.entry(), view.metadataLogCommit(), true, metadataLog.cursors()));
    }
  }

  private void handleDeletion(MetadataEntry entry, boolean isProven, long timeMillis) {
    if (hasChanged) {
      readMetadataLog();
    } else if (tail == null || isProven) {
      if (changes != null) {
        changes.reportDeletion(entry, timeMillis);
      }
      onDeleted.accept(this);
    } else {
      isIdle = true;
    }
  }

  /** {@code commit} is a committed position of the metadata log, and that of a proven entry. */
  private void resumeAtEntry(
      MetadataEntry entry, Position commit, boolean isProven, Cursors cursors) {
    if (entry.isDeleted() && changes == null) {
      handleDeletion(entry, isProven, 0);
      return;
    }
    startSequence = Math.max(getResumeSequence(), cursors.getSequence(context.consumer().ids()));
    long removalVersion = cursors.getRemovalVersion();
    if (entry.isDeleted()) {
      // The reported deletion passes all records of the log.
      skipTo(
          entry.truncationPoint(),
          removalVersion,
          timeMillis -> handleDeletion(entry, isProven, timeMillis));
      return;
    }
    if (changes != null) {
      changes.setKnownEntry(new KnownEntry(entry, commit));
    }
    if (cursors.getSequence(List.of(context.consumer().getId())) > 0) {
      cursor.markStored();
    }
    storedCursor = cursors.getCursor(context.consumer().ids());
    if (commit.end() == 0 && entry.retainedSequence() > startSequence) {
      // An import's first sequence is not final until an entry has committed.
      context
          .reads()
          .queryLog(
              scope, name, LogQuery.Goal.ENTRY, view -> skipReleased(view.entry(), removalVersion));
    } else {
      skipReleased(entry, removalVersion);
    }
  }

  /**
   * Nodes release records before an entry says so. A tail finds that out by failing, but a reported
   * creation must state the first stored sequence beforehand, unless a cursor does.
   */
  private void skipReleased(MetadataEntry entry, long removalVersion) {
    LongConsumer onStored =
        stored -> {
          long truncationPoint = stored > startSequence ? stored : 0;
          skipTo(
              stored, removalVersion, timeMillis -> startTail(entry, truncationPoint, timeMillis));
        };
    if (hasFailed || (changes != null && storedCursor.sequence() == 0)) {
      context.cursorReader().findStoredSequence(scope, name, entry, startSequence, onStored);
    } else {
      onStored.accept(entry.retainedSequence());
    }
  }

  /**
   * R26: this consumer's drop may have released the skipped records, or removed its cursor. It must
   * then fail, and neither skip nor repeat a record. Does nothing once the assignment has ended.
   *
   * @param onSkipped receives the confirmed time for the changes that it reports, or 0 without
   *     those
   */
  private void skipTo(long storedSequence, long removalVersion, LongConsumer onSkipped) {
    LongConsumer continueIfAssigned =
        timeMillis -> {
          if (!scope.isEnded()) {
            onSkipped.accept(timeMillis);
          }
        };
    ConsumerClock clock = context.clock();
    Runnable readTime =
        clock == null
            ? () -> continueIfAssigned.accept(0)
            : () ->
                clock.waitForTime(time -> continueIfAssigned.accept(time.computeLatestMillis()));
    if (storedSequence > startSequence || removalVersion > 0) {
      startSequence = Math.max(startSequence, storedSequence);
      context.registration().confirmRegistration(removalVersion, readTime);
    } else {
      readTime.run();
    }
  }

  /** {@code truncationPoint} is the end of the released records that were skipped, or 0. */
  private void startTail(MetadataEntry entry, long truncationPoint, long timeMillis) {
    if (changes != null && !entry.isDeleted()) {
      changes.reportStart(entry, truncationPoint, startSequence, timeMillis);
    }
    long sequence = startSequence;
    var newTail =
        new LogTail(
            logName,
            ConsumerSlots.computeSlot(name),
            sequence,
            storedCursor,
            tail,
            context.buffer(),
            changes == null ? null : entry.creation(),
            cause -> context.dispatcher().tryExecute(() -> handleTailEnd(cause)));
    tail = newTail;
    // One task per tail lets the earlier ones start, so that the client adds reader threads.
    context
        .dispatcher()
        .tryExecute(
            () -> context.reads().openReader(name).tailRecords(sequence).subscribe(newTail));
  }

  private void handleTailEnd(Throwable cause) {
    if (cause instanceof UnavailableException
        || cause instanceof TruncatedException
        || cause instanceof LogNotFoundException) {
      hasFailed = true;
      if (getResumeSequence() > startSequence) {
        backoff.resetDelay();
      }
      backoff.scheduleRetry(context.cluster().getLoop(), this::readMetadataLog);
    } else {
      scope.fail(
          cause instanceof PuffinException failure
              ? failure
              : new ClosedException("Consumer stopped after an internal error: " + cause));
    }
  }
}
