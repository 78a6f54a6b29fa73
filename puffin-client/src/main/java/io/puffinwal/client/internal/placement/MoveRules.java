package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.placement.PartitionRanking.Score;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a poll's best partition is worth rolling all logs for. Every move costs a
 * metadata log write per log, so each rule has a bound on its frequency
 * (journal/writer-affinity.md). Not thread-safe.
 */
final class MoveRules {
  /** The rules, in the order of their evaluation. */
  enum Reason {
    /** The destination has more healthy voters. */
    HEALTH,
    /** The move evens out the nodes' costs. */
    BALANCE
  }

  private static final int TICKS_PER_SECOND = AffinityPlacement.TICKS_PER_SECOND;
  private static final int MAX_BACKOFF_TICKS = 30 * TICKS_PER_SECOND;

  /**
   * After a zone outage or the stop of a node, the time that the preferred partition has to regain
   * its voter. The nodes of a zone return seconds apart, and the lag monitor then still counts the
   * one in use as slow.
   */
  private static final int ZONE_RETURN_TICKS = 10 * TICKS_PER_SECOND + LagMonitor.BACKOFF_TICKS;

  private int backoffTicks;
  private long lastFailoverTick = Long.MIN_VALUE;
  private long zoneReturnEndTick;
  private int outageZoneCount;
  private boolean wasVoterRestarting;

  /**
   * Returns the reason to move from {@code current} to {@code best}, or null to stay.
   *
   * @param degradedCount the zones of {@code current} that have been degraded for longer than a
   *     stall. The score also counts a voter that has only missed this poll
   */
  @Nullable Reason evaluatePoll(
      PartitionRanking ranking, Score current, Score best, int degradedCount, long tick) {
    boolean hasBackoffExpired = tick >= lastFailoverTick + backoffTicks;
    if (best.degradedCount() < Math.min(degradedCount, current.degradedCount())
        && !isZoneReturning(ranking, current, tick)
        && hasBackoffExpired) {
      return Reason.HEALTH;
    }
    // A zone that has just returned lacks the other writers' declarations.
    return tick >= zoneReturnEndTick && ranking.improvesBalance(current, best)
        ? Reason.BALANCE
        : null;
  }

  /** Call it once per poll. If the best of all partitions has degraded voters, zones are down. */
  void recordOutage(Score current, Score best, long tick) {
    if (best.degradedCount() > 0 && best.degradedCount() == current.degradedCount()) {
      expectReturn(best.degradedCount(), tick);
    }
  }

  /**
   * Call it once per tick. A restarting voter rejoins or is replaced within seconds. A move would
   * overload the zone's other nodes, and be followed by a move back.
   */
  void recordRestart(boolean isVoterRestarting, long tick) {
    if (isVoterRestarting && !wasVoterRestarting) {
      expectReturn(1, tick);
    }
    wasVoterRestarting = isVoterRestarting;
  }

  private void expectReturn(int zoneCount, long tick) {
    outageZoneCount = zoneCount;
    zoneReturnEndTick = tick + ZONE_RETURN_TICKS;
  }

  /** Returns true if a recent outage explains the degraded voters, and a quorum remains. */
  private boolean isZoneReturning(PartitionRanking ranking, Score current, long tick) {
    return tick < zoneReturnEndTick
        && current.degradedCount() <= Math.min(outageZoneCount, ranking.getZoneCount() / 2);
  }

  /**
   * Call it for each move. Slowness may follow the writer, so the backoff of those moves doubles
   * while they recur.
   */
  void recordMove(Reason reason, long tick) {
    if (reason == Reason.BALANCE) {
      return;
    }
    boolean isRepeated = tick < lastFailoverTick + 2L * MAX_BACKOFF_TICKS;
    backoffTicks =
        isRepeated ? Math.min(MAX_BACKOFF_TICKS, 2 * backoffTicks + TICKS_PER_SECOND) : 0;
    lastFailoverTick = tick;
  }
}
