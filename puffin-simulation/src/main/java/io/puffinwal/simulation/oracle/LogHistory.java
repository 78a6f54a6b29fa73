package io.puffinwal.simulation.oracle;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks every API result of one log against all earlier ones (P1-P5).
 *
 * <p>Only a writer whose open has returned can append, so a committed sequence belongs to the
 * greatest such epoch whose settled end is not above it. Any result that proves an end therefore
 * decides all appends below that end.
 */
public final class LogHistory {
  /**
   * What finished operations have proven. An operation's result must be at least the bounds that
   * held when it started.
   *
   * @param deletedEpoch the greatest epoch whose deletion of the log has been acknowledged
   */
  public record Bounds(
      long epoch, long startSequence, long endSequence, long deletedEpoch, long timeNanos) {}

  private record Owner(long settledStart, long settledEnd, List<AppendHistory> appends) {}

  private final Oracle oracle;
  private final String name;
  private final NavigableMap<Long, Owner> ownerByEpoch = new TreeMap<>();
  private final List<AppendHistory> committedAppends = new ArrayList<>();
  private final List<AppendHistory> acceptedAppends = new ArrayList<>();
  private final NavigableMap<Long, Long> requestedStartByEpoch = new TreeMap<>();
  private long committedStart;

  /** The greatest truncation point that a majority has acknowledged in a segment or an entry. */
  long acknowledgedStart;

  private long provenEpoch;
  private long provenStart;
  private long requestedStart;
  private long deletedEpoch;
  private final Set<Long> refusedEpochs = new HashSet<>();
  private long deleteRequestEpoch;
  private long maxSealEpoch;

  LogHistory(Oracle oracle, String name) {
    this.oracle = oracle;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  public Bounds getBounds() {
    return new Bounds(
        provenEpoch,
        provenStart,
        committedAppends.size(),
        deletedEpoch,
        oracle.scheduler.getNowNanos());
  }

  public List<AppendHistory> listAcceptedAppends() {
    return acceptedAppends;
  }

  public AppendHistory getCommittedAppend(long sequence) {
    return committedAppends.get((int) sequence);
  }

  /** Returns the greatest epoch for which any opener has sent a seal. */
  public long getMaxSealEpoch() {
    return maxSealEpoch;
  }

  /** Returns false for the last 256 epochs, and for all others until a day has passed (P4). */
  public boolean mayHaveExpired(AppendHistory append) {
    return provenEpoch - append.epoch >= 255
        && oracle.scheduler.getWallClockNanos() >= Duration.ofDays(1).toNanos();
  }

  void addSeal(long epoch) {
    maxSealEpoch = Math.max(maxSealEpoch, epoch);
  }

  /** Checks the result of an open that started at {@code before}. */
  public void checkOpen(Bounds before, long epoch, long startSequence, long settledEnd) {
    oracle.countPath(RarePath.OPEN_SUCCEEDED);
    oracle.countPathIf(epoch < provenEpoch, RarePath.OPEN_RETURNED_AFTER_SUCCESSOR);
    oracle.countPathIf(deletedEpoch > 0 && deletedEpoch == provenEpoch, RarePath.LOG_RECREATED);
    oracle.require(
        !ownerByEpoch.containsKey(epoch) && epoch > before.epoch,
        Invariant.SINGLE_OWNER,
        "Open succeeded at a used epoch:",
        name,
        epoch,
        before);
    int knownEnd = committedAppends.size();
    checkRange(before, new LogRange(epoch, startSequence, settledEnd));
    oracle.countPathIf(
        committedAppends.size() > knownEnd, RarePath.UNACKNOWLEDGED_RECORD_RECOVERED);
    oracle.require(
        settledEnd >= committedAppends.size() || getCommittedAppend(settledEnd).epoch > epoch,
        Invariant.FENCING,
        "An earlier epoch's record is committed beyond the settled end:",
        name,
        epoch,
        settledEnd);
    Map.Entry<Long, Owner> previous = ownerByEpoch.lowerEntry(epoch);
    Map.Entry<Long, Owner> next = ownerByEpoch.higherEntry(epoch);
    oracle.require(
        (previous == null || previous.getValue().settledEnd <= settledEnd)
            && (next == null || settledEnd <= next.getValue().settledEnd),
        Invariant.FENCING,
        "Settled ends decrease with the epoch:",
        name,
        epoch,
        settledEnd);
    ownerByEpoch.putIfAbsent(epoch, new Owner(startSequence, settledEnd, new ArrayList<>()));
    checkTruncationSource(committedStart);
  }

  /** Returns the sequence that the next append of the writer at {@code epoch} must get. */
  public long getNextSequence(long epoch) {
    Owner owner = getOwner(epoch);
    return owner.settledEnd + owner.appends.size();
  }

  /** Records an append that the writer at {@code epoch} has accepted at {@code sequence}. */
  public AppendHistory addAppend(long epoch, long sequence, byte[] payload) {
    AppendHistory append = new AppendHistory(this, epoch, sequence, payload, oracle.zoneCount);
    oracle.require(
        sequence == getNextSequence(epoch),
        Invariant.SEQUENCE_ORDER,
        "Accepted sequences are not consecutive:",
        append);
    getOwner(epoch).appends.add(append);
    acceptedAppends.add(append);
    return append;
  }

  /** Like {@link #addAppend}, for the records of one batch. */
  public List<AppendHistory> addBatch(long epoch, long firstSequence, List<byte[]> payloads) {
    List<AppendHistory> batch = new ArrayList<>();
    for (byte[] payload : payloads) {
      AppendHistory append = addAppend(epoch, firstSequence + batch.size(), payload);
      append.batchIndex = batch.size();
      append.batchSize = payloads.size();
      batch.add(append);
    }
    return batch;
  }

  /** Returns true if the committed records on both sides of {@code sequence} are of one batch. */
  public boolean isInsideBatch(long sequence) {
    return sequence > 0
        && sequence <= committedAppends.size()
        && !getCommittedAppend(sequence - 1).endsBatch();
  }

  private void checkBoundary(long sequence, String description) {
    oracle.require(
        !isInsideBatch(sequence),
        Invariant.BATCH,
        description,
        "is inside a batch:",
        name,
        sequence);
  }

  /** Checks a writer's acknowledgement. */
  public void checkAcknowledged(AppendHistory append) {
    oracle.countPath(RarePath.APPEND_COMMITTED);
    oracle.countPathIf(append.batchIndex == 1, RarePath.ATOMIC_BATCH_COMMITTED);
    oracle.countPathIf(append.epoch < provenEpoch, RarePath.FENCED_APPEND_COMMITTED);
    checkOutcome(append, AppendOutcome.COMMITTED);
    checkDurability(append);
    append.isAcknowledged = true;
  }

  /** Checks a rejection, an acknowledgement or the answer of a resolve. */
  public void checkOutcome(AppendHistory append, AppendOutcome outcome) {
    oracle.require(
        append.outcome == null || append.outcome == outcome,
        Invariant.STABLE_OUTCOME,
        "Outcome changed:",
        append,
        "from",
        append.outcome,
        "to",
        outcome);
    if (outcome == AppendOutcome.ABSENT) {
      append.outcome = outcome;
    } else if (proveEnd(append.sequence + 1)) {
      oracle.require(
          getCommittedAppend(append.sequence) == append,
          Invariant.FENCING,
          "Committed:",
          append,
          "but the log has",
          getCommittedAppend(append.sequence));
    }
  }

  /** Checks a resolve that started at {@code before} and could not decide. */
  public void checkUndecided(Bounds before, AppendHistory append) {
    oracle.require(
        before.epoch <= append.epoch && before.endSequence <= append.sequence,
        Invariant.STABLE_OUTCOME,
        "A decided append was resolved as unknown:",
        append,
        before);
  }

  /** Checks the result of a tail query that started at {@code before}. */
  public void checkRange(Bounds before, LogRange range) {
    oracle.require(
        range.endSequenceExclusive() >= before.endSequence
            && range.epoch() >= before.epoch
            && range.epoch() > before.deletedEpoch
            && range.startSequenceInclusive() >= before.startSequence
            && range.startSequenceInclusive() <= range.endSequenceExclusive(),
        Invariant.LINEARIZABLE_TAIL,
        "Stale result:",
        name,
        range,
        "after",
        before);
    proveEnd(range.endSequenceExclusive());
    checkBoundary(range.endSequenceExclusive(), "The end of the log");
    proveStart(range.startSequenceInclusive());
    provenEpoch = Math.max(provenEpoch, range.epoch());
  }

  /** Checks that a read which started at {@code before} may stop at {@code endSequence}. */
  public void checkEndOfLog(Bounds before, long endSequence) {
    oracle.require(
        endSequence >= before.endSequence,
        Invariant.LINEARIZABLE_TAIL,
        "A read ended early:",
        name,
        endSequence,
        "after",
        before);
  }

  /** Checks that a read which started at {@code before} may return {@code sequence}. */
  public void checkNotTruncated(Bounds before, long sequence) {
    oracle.require(
        sequence >= before.startSequence,
        Invariant.TRUNCATION,
        "A read returned a record whose truncation had been acknowledged:",
        name,
        sequence,
        "after",
        before);
  }

  /** Checks a page or a push that must start at {@code startSequence}. */
  public void checkRecords(long startSequence, List<LogRecord> records) {
    long sequence = startSequence;
    for (LogRecord record : records) {
      oracle.require(
          record.sequence() == sequence++,
          Invariant.SEQUENCE_ORDER,
          "Records are not consecutive:",
          name,
          record,
          "from",
          startSequence);
      if (proveEnd(record.sequence() + 1)) {
        AppendHistory append = getCommittedAppend(record.sequence());
        oracle.require(
            append.epoch == record.epoch()
                && append.timestampMillis == record.timestampMillis()
                && append.batchIndex == record.batchIndex()
                && append.batchSize == record.batchSize()
                && Arrays.equals(append.payload, record.payload()),
            Invariant.RECORD_IDENTITY,
            "Read",
            record,
            "but the log has",
            append);
      }
    }
    if (!records.isEmpty()) {
      checkBoundary(sequence, "The end of a page");
    }
  }

  /** Checks the result of a search for {@code timeMillis} that started at {@code before}. */
  public void checkFoundSequence(Bounds before, long timeMillis, long sequence) {
    checkNotTruncated(before, sequence);
    if (!proveEnd(sequence)) {
      return;
    }
    checkBoundary(sequence, "The result of a search");
    boolean isInside = sequence < before.endSequence;
    oracle.countPathIf(isInside && sequence > requestedStart, RarePath.SEQUENCE_FOUND_BY_TIME);
    oracle.require(
        (!isInside || getCommittedAppend(sequence).timestampMillis >= timeMillis)
            && (sequence <= requestedStart
                || getCommittedAppend(sequence - 1).timestampMillis < timeMillis),
        Invariant.TIMESTAMP,
        "A search has not found the first record of its time:",
        name,
        timeMillis,
        sequence,
        before);
  }

  /** Checks that an operation which started at {@code before} may report a missing log. */
  public void checkNotFound(Bounds before) {
    oracle.require(
        deleteRequestEpoch >= before.epoch,
        Invariant.LINEARIZABLE_TAIL,
        "An existing log was not found:",
        name,
        before);
  }

  /** Checks the failure of a read at {@code sequence}. */
  public void checkTruncated(long sequence, long startSequence) {
    oracle.countPath(RarePath.READ_TRUNCATED);
    oracle.require(
        sequence < startSequence,
        Invariant.TRUNCATION,
        "A retained record was reported as truncated:",
        name,
        sequence,
        startSequence);
    proveStart(startSequence);
  }

  /** Records a call that may discard the records below {@code startSequence}. */
  public void addTruncationRequest(long epoch, long startSequence) {
    requestedStartByEpoch.merge(epoch, startSequence, Math::max);
    requestedStart = Math.max(requestedStart, startSequence);
    oracle.listConsumers().forEach(ConsumerHistory::updatePeakHeldBytes);
  }

  /** Records that the truncation point is at least {@code startSequence}. */
  public void proveStart(long startSequence) {
    oracle.require(
        startSequence <= requestedStart,
        Invariant.TRUNCATION,
        "Truncated beyond every request:",
        name,
        startSequence,
        "requested",
        requestedStart);
    provenStart = Math.max(provenStart, startSequence);
    addCommittedStart(startSequence);
  }

  /** Returns the greatest truncation point that any process has treated as committed. */
  long getCommittedStart() {
    return committedStart;
  }

  void addCommittedStart(long startSequence) {
    if (startSequence > committedStart) {
      committedStart = startSequence;
      checkBoundary(startSequence, "The truncation point");
      checkTruncationSource(startSequence);
    }
  }

  /**
   * R14: an open that reported a lower start has excluded the truncations of all earlier epochs.
   */
  private void checkTruncationSource(long startSequence) {
    for (Map.Entry<Long, Owner> owner : ownerByEpoch.entrySet()) {
      oracle.require(
          owner.getValue().settledStart >= startSequence
              || requestedStartByEpoch.tailMap(owner.getKey()).values().stream()
                  .anyMatch(requested -> requested >= startSequence),
          Invariant.TRUNCATION,
          "An earlier epoch's truncation is committed although this epoch's open omitted it:",
          name,
          owner.getKey(),
          startSequence);
    }
  }

  /** Records a call of the writer at {@code epoch} that may delete the log. */
  public void addDeletionRequest(long epoch) {
    deleteRequestEpoch = Math.max(deleteRequestEpoch, epoch);
    addTruncationRequest(epoch, getNextSequence(epoch));
  }

  /**
   * Records that the writer at {@code epoch} has deleted the log. That commits all its appends,
   * unless a node has refused one as full. It then commits those below {@code committedEnd}.
   */
  public void proveDeletion(long epoch, long committedEnd) {
    long endSequence = refusedEpochs.contains(epoch) ? committedEnd : getNextSequence(epoch);
    oracle.countPath(RarePath.LOG_DELETED);
    deletedEpoch = Math.max(deletedEpoch, epoch);
    proveEnd(endSequence);
    proveStart(endSequence);
  }

  /** Records that a node has refused a record of {@code epoch} as full. */
  void recordFullRefusal(long epoch) {
    refusedEpochs.add(epoch);
  }

  /** P1 and P5: a committed record that may not be discarded is on disk in a majority of zones. */
  void checkDurability(AppendHistory append) {
    if (append.outcome != AppendOutcome.COMMITTED || mayBeDiscarded(append.sequence)) {
      return;
    }
    int zoneCount = 0;
    for (int copyCount : append.copyCountByZone) {
      zoneCount += copyCount > 0 ? 1 : 0;
    }
    oracle.require(
        zoneCount >= oracle.quorumSize,
        Invariant.MAJORITY_DURABILITY,
        "A committed record is durable in a minority:",
        append,
        "zoneCount =",
        zoneCount);
  }

  long getRequestedStart() {
    return requestedStart;
  }

  private boolean mayBeDiscarded(long sequence) {
    return sequence < requestedStart
        && oracle.listConsumers().stream()
            .noneMatch(consumer -> consumer.retainsRecord(this, sequence));
  }

  @Nullable AppendHistory findAppend(long epoch, long sequence) {
    Owner owner = ownerByEpoch.get(epoch);
    return owner == null || sequence < owner.settledEnd || sequence >= getNextSequence(epoch)
        ? null
        : owner.appends.get((int) (sequence - owner.settledEnd));
  }

  /** Commits all sequences below {@code endSequence}. Returns false after a violation. */
  private boolean proveEnd(long endSequence) {
    for (long sequence = committedAppends.size(); sequence < endSequence; sequence++) {
      AppendHistory append = findAppend(findOwningEpoch(sequence), sequence);
      if (append == null) {
        oracle.require(
            false,
            Invariant.FENCING,
            "A sequence is committed that its owner never appended:",
            name,
            sequence);
        return false;
      }
      oracle.require(
          append.outcome != AppendOutcome.ABSENT,
          Invariant.STABLE_OUTCOME,
          "An absent append became committed:",
          append);
      append.outcome = AppendOutcome.COMMITTED;
      oracle.require(
          sequence == 0 || committedAppends.getLast().timestampMillis <= append.timestampMillis,
          Invariant.TIMESTAMP,
          "The timestamp decreases:",
          append,
          append.timestampMillis);
      committedAppends.add(append);
      checkDurability(append);
    }
    return true;
  }

  private long findOwningEpoch(long sequence) {
    for (Map.Entry<Long, Owner> entry : ownerByEpoch.descendingMap().entrySet()) {
      if (entry.getValue().settledEnd <= sequence) {
        return entry.getKey();
      }
    }
    return 0;
  }

  private Owner getOwner(long epoch) {
    return Objects.requireNonNull(ownerByEpoch.get(epoch));
  }
}
