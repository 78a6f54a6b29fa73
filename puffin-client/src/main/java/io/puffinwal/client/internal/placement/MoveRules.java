package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.placement.PartitionRanking.Score;

/**
 * Decides whether a poll's best partition is worth rolling all logs for, which costs a metadata log
 * write per log (journal/writer-affinity.md). Not thread-safe.
 */
final class MoveRules {
  /**
   * After a zone outage or the stop of a node, the time that the preferred partition has to regain
   * its voter. The nodes of a zone return seconds apart.
   */
  private static final int ZONE_RETURN_TICKS = 20 * AffinityPlacement.TICKS_PER_SECOND;

  private long zoneReturnEndTick;
  private int outageZoneCount;
  private boolean wasVoterRestarting;

  /**
   * Returns true if {@code best} has more healthy voters, and no recent outage explains that.
   *
   * @param degradedCount the zones of {@code current} that have been degraded for longer than a
   *     stall. The score also counts a voter that has only missed this poll
   */
  boolean improvesHealth(Score current, Score best, int degradedCount, int zoneCount, long tick) {
    boolean isZoneReturning =
        tick < zoneReturnEndTick
            && current.degradedCount() <= Math.min(outageZoneCount, zoneCount / 2);
    return best.degradedCount() < Math.min(degradedCount, current.degradedCount())
        && !isZoneReturning;
  }

  /** A zone that has just returned lacks the other writers' declarations. */
  boolean permitsBalancing(long tick) {
    return tick >= zoneReturnEndTick;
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
}
