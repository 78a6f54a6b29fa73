package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.Workload.MassTakeover;
import io.puffinwal.bench.load.workload.WorkloadException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Which process writes, tails and takes over each log, and when. It is a function of the workload
 * and the process count alone, so all processes derive the same plan without communicating.
 * Immutable after construction.
 */
public final class RunPlan {
  private static final long SPACING_NANOS = Workload.MIN_TAKEOVER_SPACING.toNanos();

  private final Workload workload;
  private final Random random;
  private final double[] rates;
  private final int[] initialOwners;
  private final int[] owners;
  private final int[] tailingProcesses;
  private final long[] earliestMoveNanos;
  private final long[] processLossNanos;
  private final long[] deployReleaseNanos;
  private final List<Integer> liveProcesses;
  private final BitSet movedLogs = new BitSet();
  private final BitSet truncatedLogs = new BitSet();
  private final BitSet checkedLogs = new BitSet();
  private final List<Move> moves = new ArrayList<>();

  /** Throws a {@link WorkloadException} if the workload needs more processes. */
  public RunPlan(Workload workload, int processCount) {
    this.workload = workload;
    random = new Random(workload.seed);
    rates = LogRates.calculateRates(workload);
    if (hasDeploy() && processCount % 2 != 0) {
      throw new WorkloadException(
          "deploy needs an even process count, but it is %d; use --processes or --process-count"
              .formatted(processCount));
    }
    if (workload.group.failures.stream()
        .anyMatch(failure -> failure.processIndex >= processCount)) {
      throw new WorkloadException(
          "group.failures names a processIndex that is not below the process count, %d"
              .formatted(processCount));
    }
    liveProcesses =
        new ArrayList<>(
            IntStream.range(0, processCount)
                .filter(process -> !isReplacement(process))
                .boxed()
                .toList());
    processLossNanos = new long[processCount];
    Arrays.fill(processLossNanos, Long.MAX_VALUE);
    earliestMoveNanos = new long[workload.logs];
    Arrays.fill(earliestMoveNanos, Long.MIN_VALUE);
    deployReleaseNanos = new long[workload.logs];
    initialOwners = new int[workload.logs];
    List<Integer> dealOrder = shuffleLogs();
    for (int position = 0; position < workload.logs; position++) {
      initialOwners[dealOrder.get(position)] = liveProcesses.get(position % liveProcesses.size());
    }
    owners = initialOwners.clone();
    tailingProcesses = new int[workload.logs];
    Arrays.fill(tailingProcesses, -1);
    for (int logIndex : sampleLogs(workload.tailing.logFraction)) {
      tailingProcesses[logIndex] =
          workload.tailing.sameProcess ? owners[logIndex] : drawProcessOtherThan(owners[logIndex]);
    }
    sampleLogs(workload.truncation.logFraction).forEach(truncatedLogs::set);
    sampleLogs(workload.finalCheck.logFraction).forEach(checkedLogs::set);
    if (hasDeploy()) {
      planDeploy();
    } else {
      planMoves();
    }
  }

  private void planDeploy() {
    Workload.Deploy deploy = workload.deploy;
    int stepCount = liveProcesses.size();
    for (int step = 0; step < stepCount; step++) {
      int process = liveProcesses.get(step);
      long releaseNanos = deploy.at.toNanos() + deploy.duration.toNanos() / stepCount * step;
      boolean isKilled =
          Math.round((step + 1) * deploy.killedFraction) > Math.round(step * deploy.killedFraction);
      Move.Kind kind = isKilled ? Move.Kind.FORCED : Move.Kind.GRACEFUL;
      long delayNanos = isKilled ? 0 : workload.takeovers.handoverDelay.toNanos();
      processLossNanos[process] = releaseNanos;
      for (int logIndex = 0; logIndex < workload.logs; logIndex++) {
        if (initialOwners[logIndex] == process) {
          deployReleaseNanos[logIndex] =
              releaseNanos + (isKilled ? 0 : computeSpreadNanos(logIndex));
          long openNanos = deployReleaseNanos[logIndex] + delayNanos;
          moves.add(
              new Move(
                  logIndex,
                  process,
                  process + 1,
                  kind,
                  deployReleaseNanos[logIndex],
                  openNanos,
                  0,
                  deploy.replay,
                  openNanos));
          movedLogs.set(logIndex);
        }
      }
    }
    moves.sort(Comparator.comparingLong(Move::releaseNanos));
  }

  /** Multiplies by a prime, so that the order does not follow the popularity rank. */
  private long computeSpreadNanos(int logIndex) {
    return workload.deploy.spread.toNanos() / workload.logs * (logIndex * 7919L % workload.logs);
  }

  boolean hasStandbys() {
    return hasDeploy() && workload.deploy.standbyLead.isPositive();
  }

  /** Returns when the log's next owner starts its standby. Valid if {@link #hasStandbys}. */
  long getStandbyNanos(int logIndex) {
    return processLossNanos[initialOwners[logIndex]]
        - workload.deploy.standbyLead.toNanos()
        + computeSpreadNanos(logIndex);
  }

  private boolean hasDeploy() {
    return workload.deploy.duration.isPositive();
  }

  private boolean isReplacement(int process) {
    return hasDeploy() && process % 2 == 1;
  }

  private void planMoves() {
    List<Integer> candidates = shuffleLogs();
    // Steady takeovers also run in the second half of the warm-up, to compile their code paths.
    long startNanos = -workload.warmUp.toNanos() / 2;
    for (MassTakeover takeover : workload.massTakeovers) {
      long releaseNanos = takeover.at.minus(takeover.writerStopLead).toNanos();
      planSteadyMoves(candidates, startNanos, releaseNanos - SPACING_NANOS);
      planMassMoves(takeover, releaseNanos);
      startNanos = takeover.at.toNanos();
    }
    planSteadyMoves(candidates, startNanos, workload.duration.toNanos());
  }

  private void planSteadyMoves(List<Integer> candidates, long startNanos, long endNanos) {
    Workload.Takeovers takeovers = workload.takeovers;
    long count = (long) ((endNanos - startNanos) / 1e9 * takeovers.rate);
    int cursor = random.nextInt(candidates.size());
    for (long ordinal = 0; ordinal < count; ordinal++) {
      long timeNanos = startNanos + (long) (ordinal * 1e9 / takeovers.rate);
      for (int attempt = 0; attempt < candidates.size(); attempt++) {
        cursor = (cursor + 1) % candidates.size();
        int logIndex = candidates.get(cursor);
        if (earliestMoveNanos[logIndex] <= timeNanos) {
          boolean graceful = random.nextDouble() < takeovers.gracefulFraction;
          Move.Kind kind = graceful ? Move.Kind.GRACEFUL : Move.Kind.FORCED;
          long openNanos = timeNanos + (graceful ? takeovers.handoverDelay.toNanos() : 0);
          addMove(logIndex, kind, timeNanos, openNanos, 0, takeovers.replay, Duration.ZERO);
          break;
        }
      }
    }
  }

  private void planMassMoves(MassTakeover takeover, long releaseNanos) {
    List<Integer> logs =
        takeover.lostZoneIndex < 0
            ? sampleLogs(takeover.logFraction)
            : removeZone(takeover, releaseNanos);
    for (int logIndex : logs) {
      addMove(
          logIndex,
          Move.Kind.MASS,
          releaseNanos,
          takeover.at.toNanos(),
          takeover.ambiguousRecords,
          takeover.replay,
          takeover.replayDelay);
    }
  }

  /** Processes are divided into zones in contiguous blocks. Returns the lost zone's logs. */
  private List<Integer> removeZone(MassTakeover takeover, long lossNanos) {
    int processCount = processLossNanos.length;
    for (int process : List.copyOf(liveProcesses)) {
      if (process * takeover.zoneCount / processCount == takeover.lostZoneIndex) {
        processLossNanos[process] = lossNanos;
        liveProcesses.remove(/* element */ (Integer) process);
      }
    }
    if (processCount < takeover.zoneCount || liveProcesses.isEmpty()) {
      throw new WorkloadException(
          "massTakeovers with lostZoneIndex needs a process in each of %d zones and one that survives, but the process count is %d; use --processes or --process-count"
              .formatted(takeover.zoneCount, processCount));
    }
    return shuffleLogs().stream()
        .filter(logIndex -> processLossNanos[owners[logIndex]] == lossNanos)
        .toList();
  }

  private void addMove(
      int logIndex,
      Move.Kind kind,
      long releaseNanos,
      long openNanos,
      int ambiguousRecordCount,
      Workload.Replay replay,
      Duration replayDelay) {
    int toProcess = drawProcessOtherThan(owners[logIndex]);
    moves.add(
        new Move(
            logIndex,
            owners[logIndex],
            toProcess,
            kind,
            releaseNanos,
            openNanos,
            ambiguousRecordCount,
            replay,
            openNanos + replayDelay.toNanos()));
    owners[logIndex] = toProcess;
    earliestMoveNanos[logIndex] = releaseNanos + SPACING_NANOS;
    movedLogs.set(logIndex);
  }

  /** Returns {@code process} itself only if no other process is alive. */
  private int drawProcessOtherThan(int process) {
    int candidate;
    do {
      candidate = liveProcesses.get(random.nextInt(liveProcesses.size()));
    } while (candidate == process && liveProcesses.size() > 1);
    return candidate;
  }

  private List<Integer> shuffleLogs() {
    List<Integer> logs = new ArrayList<>(IntStream.range(0, workload.logs).boxed().toList());
    Collections.shuffle(logs, random);
    return logs;
  }

  private List<Integer> sampleLogs(double fraction) {
    return shuffleLogs().subList(0, (int) Math.round(workload.logs * fraction));
  }

  public Workload getWorkload() {
    return workload;
  }

  int getProcessCount() {
    return processLossNanos.length;
  }

  double getRate(int logIndex) {
    return rates[logIndex];
  }

  int getInitialOwner(int logIndex) {
    return initialOwners[logIndex];
  }

  /** Returns the process that tails the log, or -1. */
  int getTailingProcess(int logIndex) {
    return tailingProcesses[logIndex];
  }

  /** A replacement continues the tails of the process that it replaces. */
  boolean isTailedBy(int logIndex, int process) {
    return getTailingProcess(logIndex) == (isReplacement(process) ? process - 1 : process);
  }

  /** Returns when a deploy activates the process, or {@code Long.MIN_VALUE}. */
  long getActivationNanos(int process) {
    return isReplacement(process) ? processLossNanos[process - 1] : Long.MIN_VALUE;
  }

  /**
   * Returns when the process stops because its zone is lost or it is replaced, or {@code
   * Long.MAX_VALUE}.
   */
  long getLossNanos(int process) {
    return processLossNanos[process];
  }

  boolean isMoved(int logIndex) {
    return movedLogs.get(logIndex);
  }

  /**
   * Returns true if a record of a moved log counts as moved. A deploy moves every log, so there
   * only the records from 1 s before the log's handover until 2 s after it do.
   */
  boolean countsAsMoved(int logIndex, long scheduledNanos) {
    if (!hasDeploy()) {
      return true;
    }
    long elapsedNanos = scheduledNanos - deployReleaseNanos[logIndex];
    return elapsedNanos >= -SPACING_NANOS / 2 && elapsedNanos < SPACING_NANOS;
  }

  boolean isBulk(int logIndex) {
    return logIndex >= workload.logs - workload.bulk.logs;
  }

  boolean isTruncated(int logIndex) {
    return truncatedLogs.get(logIndex);
  }

  boolean isChecked(int logIndex) {
    return checkedLogs.get(logIndex);
  }

  /** Returns all takeovers in order of release time. */
  List<Move> getMoves() {
    return Collections.unmodifiableList(moves);
  }
}
