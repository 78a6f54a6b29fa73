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
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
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
    ConsumerClock clock = context.clock();
    changes = clock == null ? null : new ChangeReporter(context.buffer(), clock, logName);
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

  String getLogName() {
    return logName;
  }

  /** Returns true once its assignment has ended. */
  boolean isStopped() {
    return scope.isEnded();
  }

  /** Returns the advance to {@code sequence}, or null unless the tail has reached it. */
  CursorWriter.@Nullable Advance findAdvance(long sequence) {
    LogPosition position = tail == null ? null : tail.findPosition(sequence);
    return position == null ? null : new CursorWriter.Advance(cursor, position);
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

  private void handleDeletion(MetadataEntry entry, boolean isProven) {
    if (failIfDeliveryIsLost(entry)) {
      return;
    }
    if (hasChanged) {
      readMetadataLog();
    } else if (tail == null || isProven) {
      if (changes != null) {
        changes.reportDeletion(entry);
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
      handleDeletion(entry, isProven);
      return;
    }
    if (changes != null) {
      changes.setKnownEntry(new KnownEntry(entry, commit));
    }
    if (cursors.getPosition(List.of(context.consumer().getId())).sequence() > 0) {
      cursor.markStored();
    }
    // An import's first sequence is not final until an entry has committed.
    boolean isStartUnproven =
        commit.end() == 0
            && streamPositions(cursors).allMatch(at -> at.sequence() < entry.retainedSequence());
    // Only an entry that is read after a cursor proves that the cursor's records are lost.
    if (isStartUnproven || !streamPositions(cursors).allMatch(entry::containsPosition)) {
      context
          .reads()
          .queryLog(scope, name, LogQuery.Goal.ENTRY, view -> findStart(view.entry(), cursors));
    } else {
      findStart(entry, cursors);
    }
  }

  /** Returns the positions below which this instance need not deliver a record. */
  private Stream<LogPosition> streamPositions(Cursors cursors) {
    return Stream.of(
        getDeliveredPosition(), startPosition, cursors.getPosition(context.consumer().ids()));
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
        streamPositions(cursors).map(entry::rewindPosition).reduce(LogPosition::max).orElseThrow();
    LongConsumer onStored = stored -> skipTo(entry, stored, cursors.getRemovalVersion());
    if (hasFailed) {
      context
          .cursorReader()
          .findStoredSequence(scope, name, entry, startPosition.sequence(), onStored);
    } else {
      onStored.accept(entry.retainedSequence());
    }
  }

  /**
   * R26: this consumer's drop may have released the skipped records, or removed its cursor. It must
   * then fail, and neither skip nor repeat a record.
   */
  private void skipTo(MetadataEntry entry, long storedSequence, long removalVersion) {
    boolean skipsRecords = storedSequence > startPosition.sequence();
    if (skipsRecords) {
      startPosition = entry.findPosition(storedSequence);
    }
    if (skipsRecords || removalVersion > 0) {
      context.registration().confirmRegistration(removalVersion, () -> startTail(entry));
    } else {
      startTail(entry);
    }
  }

  private void startTail(MetadataEntry entry) {
    if (scope.isEnded()) {
      return;
    }
    if (changes != null && !entry.isDeleted()) {
      changes.reportCreation(entry, startPosition.sequence());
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

  private void handleTailEnd(Throwable cause) {
    if (cause instanceof UnavailableException
        || cause instanceof TruncatedException
        || cause instanceof LogNotFoundException) {
      hasFailed = true;
      if (getDeliveredPosition().sequence() > startPosition.sequence()) {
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
