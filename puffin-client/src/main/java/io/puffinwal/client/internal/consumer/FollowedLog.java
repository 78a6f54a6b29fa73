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
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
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
  private LogPosition startPosition = LogPosition.START;
  private boolean hasFailed;

  /** Whether the stored cursor counted a lost record when the tail started. */
  private boolean isCursorLost;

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

  /**
   * Returns the advance to {@code sequence}, or null unless the tail has reached it.
   *
   * @param readPosition the position of the committed records, or null for the delivered ones
   */
  CursorWriter.@Nullable Advance findAdvance(long sequence, @Nullable LogPosition readPosition) {
    if (tail == null || sequence > tail.getNextSequence()) {
      return null;
    }
    MetadataEntry entry = tail.getEntry();
    LogPosition position = readPosition == null ? entry.findPosition(sequence) : readPosition;
    // Only a greater position replaces a lost cursor. Without a loss, renumbering would let an
    // instance that lags move the cursor back.
    return new CursorWriter.Advance(
        cursor, isCursorLost ? entry.renumberPosition(position) : position);
  }

  void handleChange() {
    if (isIdle) {
      readMetadataLog();
    } else {
      hasChanged = true;
    }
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
    if (entry.isDeleted()) {
      resumeAtDeletion(entry, isProven, cursors);
      return;
    }
    if (changes != null) {
      changes.setKnownEntry(new KnownEntry(entry, commit));
    }
    if (cursors.getPosition(List.of(context.consumer().getId())).sequence() > 0) {
      cursor.markStored();
    }
    List<LogPosition> positions = listPositions(cursors);
    // An import's first sequence is not final until an entry has committed.
    boolean isStartUnproven =
        commit.end() == 0
            && positions.stream().allMatch(each -> each.sequence() < entry.retainedSequence());
    // Only an entry that is read after a cursor proves that the cursor's records are lost.
    if (isStartUnproven || !positions.stream().allMatch(entry::containsPosition)) {
      context
          .reads()
          .queryLog(scope, name, LogQuery.Goal.ENTRY, view -> skipReleased(view.entry(), cursors));
    } else {
      skipReleased(entry, cursors);
    }
  }

  private void resumeAtDeletion(MetadataEntry entry, boolean isProven, Cursors cursors) {
    if (!tryFindStart(entry, cursors)) {
      return;
    }
    if (changes == null) {
      handleDeletion(entry, isProven, 0);
    } else {
      // The reported deletion passes all records of the log.
      skipTo(
          entry,
          entry.truncationPoint(),
          cursors.getRemovalVersion(),
          timeMillis -> handleDeletion(entry, isProven, timeMillis));
    }
  }

  /** Returns the positions below which this instance need not deliver a record. */
  private List<LogPosition> listPositions(Cursors cursors) {
    return List.of(
        getDeliveredPosition(), startPosition, cursors.getPosition(context.consumer().ids()));
  }

  /**
   * R26: a cursor that counts lost records moves back. An instance that has delivered one fails
   * instead, because a commit by sequence could then mean that record or its replacement.
   */
  private boolean tryFindStart(MetadataEntry entry, Cursors cursors) {
    LogPosition delivered = getDeliveredPosition();
    if (!entry.containsPosition(delivered)
        || (tail != null && entry.hasOtherOpening(tail.getEntry(), delivered.sequence() - 1))) {
      scope.fail(
          new ClosedException(
              "Consumer stopped, because its log has lost a delivered record: logName=%s sequence=%d epoch=%d. Open it again, to receive the records that replace the lost ones."
                  .formatted(logName, delivered.sequence() - 1, delivered.epoch())));
      return false;
    }
    isCursorLost = !entry.containsPosition(cursors.getPosition(context.consumer().ids()));
    startPosition =
        listPositions(cursors).stream()
            .map(entry::rewindPosition)
            .max(Comparator.comparingLong(LogPosition::sequence))
            .orElseThrow();
    return true;
  }

  /**
   * Nodes release records before an entry says so. A tail finds that out by failing, but a reported
   * creation must state the first stored sequence beforehand, unless a cursor does.
   */
  private void skipReleased(MetadataEntry entry, Cursors cursors) {
    if (!tryFindStart(entry, cursors)) {
      return;
    }
    long startSequence = startPosition.sequence();
    LongConsumer onStored =
        stored -> {
          long truncationPoint = stored > startSequence ? stored : 0;
          skipTo(
              entry,
              stored,
              cursors.getRemovalVersion(),
              timeMillis -> startTail(entry, truncationPoint, timeMillis));
        };
    boolean hasCursor =
        !isCursorLost && cursors.getPosition(context.consumer().ids()).sequence() > 0;
    if (hasFailed || (changes != null && !hasCursor)) {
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
  private void skipTo(
      MetadataEntry entry, long storedSequence, long removalVersion, LongConsumer onSkipped) {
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
    boolean skipsRecords = storedSequence > startPosition.sequence();
    if (skipsRecords) {
      startPosition = entry.findPosition(storedSequence);
    }
    if (skipsRecords || removalVersion > 0) {
      context.registration().confirmRegistration(removalVersion, readTime);
    } else {
      readTime.run();
    }
  }

  /** {@code truncationPoint} is the end of the released records that were skipped, or 0. */
  private void startTail(MetadataEntry entry, long truncationPoint, long timeMillis) {
    if (changes != null && !entry.isDeleted()) {
      changes.reportStart(entry, truncationPoint, startPosition.sequence(), timeMillis);
    }
    long sequence = startPosition.sequence();
    var newTail =
        new LogTail(
            logName,
            ConsumerSlots.computeSlot(name),
            entry,
            startPosition,
            getDeliveredPosition(),
            context.buffer(),
            /* endsAtCreation= */ changes != null,
            cause -> context.dispatcher().tryExecute(() -> handleTailEnd(cause)));
    tail = newTail;
    // One task per tail lets the earlier ones start, so that the client adds reader threads.
    context
        .dispatcher()
        .tryExecute(
            () -> context.reads().openReader(name).tailRecords(sequence).subscribe(newTail));
  }

  /** R22: only an operator can know that no disk with the record returns, and so may skip it. */
  private void failIfNextRecordIsLost() {
    long sequence = getNextSequence();
    if (scope.isEnded() || sequence >= requireNonNull(tail).getEntry().getKnownEndSequence()) {
      readMetadataLog();
      return;
    }
    Consumer<Boolean> onResult =
        isLost -> {
          if (isLost) {
            scope.fail(
                new ClosedException(
                    "Consumer stopped, because its log has lost records that it still lists: logName=%s sequence=%d. Unless a disk with them can return, run 'puffin consumer skip %s %s'."
                        .formatted(logName, sequence, context.consumer().name().name(), logName)));
          } else {
            readMetadataLog();
          }
        };
    context.reads().checkSegmentLoss(scope, name, sequence, onResult);
  }

  private void handleTailEnd(Throwable cause) {
    if (cause instanceof UnavailableException
        || cause instanceof CancellationException
        || cause instanceof TruncatedException
        || cause instanceof LogNotFoundException) {
      hasFailed = true;
      if (getNextSequence() > startPosition.sequence()) {
        backoff.resetDelay();
      }
      boolean mayBeAtLostRecord =
          cause instanceof UnavailableException
              && context.cluster().getState().mayHaveGivenUpDisk();
      backoff.scheduleRetry(
          context.cluster().getLoop(),
          mayBeAtLostRecord ? this::failIfNextRecordIsLost : this::readMetadataLog);
    } else {
      scope.fail(
          cause instanceof PuffinException failure
              ? failure
              : new ClosedException("Consumer stopped after an internal error: " + cause));
    }
  }
}
