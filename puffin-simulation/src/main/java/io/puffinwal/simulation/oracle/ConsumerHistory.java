package io.puffinwal.simulation.oracle;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogPage;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecordTrailer;
import io.puffinwal.simulation.runtime.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks every API result of one consumer name against all earlier ones (CONSUMER). */
public final class ConsumerHistory {
  private final Oracle oracle;
  private final ConsumerInfo info;
  private final List<Instance> instances = new ArrayList<>();

  /** Null unless an open has succeeded that started after the end of every drop. */
  private @Nullable Registration registration;

  private int startedDropCount;
  private int finishedDropCount;

  /** The instances below this index were opened before the start of an acknowledged drop. */
  private int droppedInstanceCount;

  /** An expiry counts as a drop that ends with the first later drop that the client confirms. */
  private int expiryCount;

  private int finishedExpiryCount;

  /** An upper bound of what the consumer has held at any time since its last acknowledged drop. */
  private long peakHeldBytes;

  ConsumerHistory(Oracle oracle, ConsumerInfo info) {
    this.oracle = oracle;
    this.info = info;
    updatePeakHeldBytes();
  }

  public ConsumerInfo getInfo() {
    return info;
  }

  /** Records the start of any call. */
  public Call startCall() {
    return new Call();
  }

  public Call startDrop() {
    Call call = new Call();
    startedDropCount++;
    registration = null;
    updatePeakHeldBytes();
    return call;
  }

  /** Returns true if opens may fail until the next drop. */
  public boolean mayBeExpired() {
    return expiryCount > finishedExpiryCount;
  }

  /** Checks an expiry that the metadata store has just accepted. */
  void checkExpiry(long maxHeldBytes) {
    require(
        peakHeldBytes > maxHeldBytes,
        "expired below the cap; peakHeldBytes and maxHeldBytes:",
        peakHeldBytes,
        maxHeldBytes);
    oracle.countPath(RarePath.CONSUMER_EXPIRED);
    expiryCount++;
    startDrop();
  }

  /** Must follow whatever can raise the bound: a truncation request, or the loss of cursors. */
  void updatePeakHeldBytes() {
    long heldBytes = 0;
    for (LogHistory log : oracle.listLogs()) {
      long cursor =
          registration == null ? 0 : registration.acknowledgedCursors.getOrDefault(log, 0L);
      for (AppendHistory append : log.listAcceptedAppends()) {
        if (followsLog(log)
            && append.segment != null
            && IntStream.of(append.copyCountByZone).anyMatch(copyCount -> copyCount > 0)
            && append.outcome != AppendOutcome.ABSENT
            && append.sequence >= cursor
            && append.sequence < log.getRequestedStart()) {
          heldBytes +=
              RecordBatch.RECORD_HEADER_BYTES
                  + append.payload.length
                  + (append.batchSize > 1 ? RecordTrailer.BATCH_FIELD_BYTES : 0)
                  + append.segment.id.getTimestampBytes();
        }
      }
    }
    peakHeldBytes = Math.max(peakHeldBytes, heldBytes);
  }

  public boolean followsLog(LogHistory log) {
    return log.getName().startsWith(info.logPrefix());
  }

  boolean retainsRecord(LogHistory log, long sequence) {
    return registration != null
        && followsLog(log)
        && sequence >= registration.getFirstRequiredSequence(log);
  }

  private void require(boolean isValid, String problem, Object... values) {
    oracle.require(isValid, Violation.Invariant.CONSUMER, info, problem, List.of(values));
  }

  /** A period in which the consumer is certainly registered. */
  private final class Registration {
    final int firstInstanceIndex = droppedInstanceCount;
    final Map<LogHistory, Long> earlierTruncations = new HashMap<>();
    final Map<LogHistory, Long> acknowledgedCursors = new HashMap<>();

    Registration() {
      oracle.countPathIf(firstInstanceIndex > 0, RarePath.CONSUMER_REGISTERED_AGAIN);
      oracle.listLogs().forEach(log -> earlierTruncations.put(log, log.getRequestedStart()));
    }

    long getFirstRequiredSequence(LogHistory log) {
      long sequence = earlierTruncations.getOrDefault(log, 0L);
      for (Instance instance : instances.subList(firstInstanceIndex, instances.size())) {
        sequence = Math.max(sequence, instance.requestedCursors.getOrDefault(log, 0L));
      }
      return sequence;
    }
  }

  /** What was known when a call started. */
  public final class Call {
    private final @Nullable Registration initialRegistration = registration;
    private final int initialFinishedDropCount = finishedDropCount;
    private final int initialExpiryCount = expiryCount;
    private final int initialInstanceCount = instances.size();
    private final Map<LogHistory, Long> initialCursors =
        registration == null ? Map.of() : new HashMap<>(registration.acknowledgedCursors);

    public boolean overlapsDrop() {
      return startedDropCount > initialFinishedDropCount;
    }

    /** Returns true unless the consumer has certainly been registered during the whole call. */
    public boolean mayBeUnregistered() {
      return initialRegistration == null || overlapsDrop();
    }

    public Instance finishOpen() {
      if (registration == null && !overlapsDrop()) {
        registration = new Registration();
      }
      instances.add(new Instance(this));
      return instances.getLast();
    }

    public void finishDrop(boolean isAcknowledged) {
      finishedDropCount++;
      droppedInstanceCount =
          Math.max(droppedInstanceCount, isAcknowledged ? initialInstanceCount : 0);
      peakHeldBytes = isAcknowledged ? 0 : peakHeldBytes;
      updatePeakHeldBytes();
    }

    /** Records that this drop has removed the name, or has found no registration. */
    public void finishEarlierExpiries() {
      int count = Math.max(0, initialExpiryCount - finishedExpiryCount);
      finishedExpiryCount += count;
      finishedDropCount += count;
    }

    public void checkCursors(List<ConsumerCursor> cursors) {
      if (initialRegistration == null || overlapsDrop()) {
        return;
      }
      for (ConsumerCursor cursor : cursors) {
        LogHistory log = oracle.getLog(cursor.logName());
        require(
            cursor.sequence() >= initialCursors.getOrDefault(log, 0L),
            "lost an acknowledged cursor:",
            cursor);
        require(
            cursor.sequence() <= initialRegistration.getFirstRequiredSequence(log),
            "has a cursor beyond every commit:",
            cursor);
      }
    }
  }

  /** The result of one open. */
  public final class Instance {
    private final Call open;
    private final @Nullable Registration ownRegistration;
    private final Map<LogHistory, Long> nextSequences = new HashMap<>();
    private final Map<LogHistory, Long> requestedCursors = new HashMap<>();

    private Instance(Call open) {
      this.open = open;
      ownRegistration = open.overlapsDrop() ? null : registration;
    }

    public long getNextSequence(LogHistory log) {
      return nextSequences.getOrDefault(log, 0L);
    }

    /**
     * Returns true if a committed record of {@code log} must still be delivered to this instance.
     */
    public boolean isLagging(LogHistory log) {
      long endSequence = log.getBounds().endSequence();
      return !open.overlapsDrop()
          && getNextSequence(log) < endSequence
          && retainsRecord(log, endSequence - 1);
    }

    /** Even after a drop, an instance may skip no record that it was entitled to. */
    public void checkPage(LogPage page) {
      LogHistory log = oracle.getLog(page.logName());
      long sequence = page.records().getFirst().sequence();
      long initialCursor = ownRegistration == null ? 0 : open.initialCursors.getOrDefault(log, 0L);
      require(followsLog(log), "received a log outside its prefix:", page);
      require(
          sequence >= Math.max(getNextSequence(log), initialCursor),
          "received a record again:",
          page);
      require(
          ownRegistration == null
              || sequence
                  <= Math.max(getNextSequence(log), ownRegistration.getFirstRequiredSequence(log)),
          "missed the records before",
          page);
      oracle.countPathIf(
          sequence < log.getBounds().startSequence(), RarePath.CONSUMER_READ_TRUNCATED_RECORD);
      oracle.countPathIf(sequence > 0 && sequence == initialCursor, RarePath.CONSUMER_RESUMED);
      log.checkRecords(sequence, page.records());
      oracle.require(
          !log.isInsideBatch(sequence),
          Violation.Invariant.BATCH,
          info,
          "received a page that starts inside a batch:",
          page);
      nextSequences.put(log, page.getEndSequence());
    }

    public void addCommitRequest(LogPage page) {
      requestedCursors.merge(oracle.getLog(page.logName()), page.getEndSequence(), Math::max);
    }

    public void proveCommit(LogPage page) {
      if (ownRegistration != null) {
        ownRegistration.acknowledgedCursors.merge(
            oracle.getLog(page.logName()), page.getEndSequence(), Math::max);
      }
    }

    /** Returns true if a drop explains {@code failure}. */
    public boolean checkDropped(Throwable failure) {
      boolean isDropped = failure instanceof ConsumerNotFoundException && open.overlapsDrop();
      oracle.countPathIf(isDropped, RarePath.CONSUMER_STOPPED_BY_DROP);
      return isDropped;
    }
  }
}
