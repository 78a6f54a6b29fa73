package io.puffinwal.simulation.ownership;

import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks what the states and the requests of all members observe against one history per log. Each
 * record holds a unique id, and the number of records that follow it in its batch.
 */
final class GroupOracle {
  /** The size of a batch. The first record has the id of the request. */
  static final int IDS_PER_REQUEST = 3;

  /** The history of one log. */
  final class History {
    private final String logName;
    private final List<Long> requestIds = new ArrayList<>();

    /** Element n is the digest of the first n records. */
    private final List<Long> digests = new ArrayList<>(List.of(0L));

    private final Set<Long> appliedIds = new HashSet<>();
    private final Set<Long> rejectedIds = new HashSet<>();
    private final Set<Long> servedEpochs = new HashSet<>();

    private long stopNanos;

    /** The greatest end that any response has revealed. */
    long respondedEndSequence;

    private History(String logName) {
      this.logName = logName;
    }

    int getOwnershipCount() {
      return servedEpochs.size();
    }

    void checkRecord(long sequence, long requestId) {
      if (sequence == requestIds.size()) {
        check(appliedIds.add(requestId), Invariant.RECORD_IDENTITY, "has a request twice");
        requestIds.add(requestId);
        digests.add(extendDigest(digests.getLast(), requestId));
      }
      check(
          sequence < requestIds.size() && requestIds.get((int) sequence) == requestId,
          Invariant.RECORD_IDENTITY,
          "has two records, or a gap, at sequence " + sequence);
      check(!rejectedIds.contains(requestId), Invariant.STABLE_OUTCOME, "has a rejected request");
    }

    void checkState(long endSequence, long digest) {
      check(
          endSequence < digests.size() && digests.get((int) endSequence) == digest,
          Invariant.RECORD_IDENTITY,
          "has a state that is not the result of its records below " + endSequence);
    }

    /** {@code minEndSequence} is {@link #respondedEndSequence} at the start of the request. */
    void checkResponse(long minEndSequence, long endSequence) {
      check(
          endSequence >= minEndSequence,
          Invariant.FENCING,
          "answers with end " + endSequence + " after a response with end " + minEndSequence);
      respondedEndSequence = Math.max(respondedEndSequence, endSequence);
    }

    void checkRejection(long requestId) {
      rejectedIds.add(requestId);
      check(!appliedIds.contains(requestId), Invariant.STABLE_OUTCOME, "rejects an applied record");
    }

    void recordStop() {
      stopNanos = scheduler.getNowNanos();
    }

    void checkOwnership(long epoch) {
      pauses.add(Duration.ofNanos(scheduler.getNowNanos() - stopNanos));
      check(servedEpochs.add(epoch), Invariant.SINGLE_OWNER, "is served twice at epoch " + epoch);
    }

    void check(boolean isValid, Invariant invariant, String problem) {
      if (!isValid) {
        scheduler.reportViolation(invariant, logName + " " + problem);
      }
    }
  }

  /** For each takeover, the time since an owner of its log last stopped serving. */
  final List<Duration> pauses = new ArrayList<>();

  private final Scheduler scheduler;
  private final Map<String, History> historyByLog = new HashMap<>();

  GroupOracle(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  static long extendDigest(long digest, long requestId) {
    return digest * 1_000_003 + requestId;
  }

  History getHistory(String logName) {
    return historyByLog.computeIfAbsent(logName, History::new);
  }

  int countOwnerships() {
    return historyByLog.values().stream().mapToInt(History::getOwnershipCount).sum();
  }
}
