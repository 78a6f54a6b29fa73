package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.ownership.internal.group.GroupLogNames;
import io.puffinwal.ownership.internal.group.ItemList;
import io.puffinwal.ownership.internal.group.MemberSettings;
import io.puffinwal.ownership.internal.group.Membership;
import io.puffinwal.ownership.internal.group.Worker;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs membership and assignment on a simulated cluster, with workers that open no logs. The
 * properties {@code memberCount} and {@code logCount} set the size of the larger group.
 */
@Tag("slow")
class GroupScaleTest {
  private static final int MEMBER_COUNT = Integer.getInteger("memberCount", 30);
  private static final int LOG_COUNT = Integer.getInteger("logCount", 400_000);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * The measurements of one group. Traffic is the sum of both directions.
   *
   * @param idleBytesPerSecond the median member's traffic while nothing changes
   * @param joinBytes its traffic beyond that rate, during a join
   * @param newMemberBytes the new member's traffic until its admission
   */
  private record Result(
      long idleBytesPerSecond,
      long joinBytes,
      long newMemberBytes,
      double movedShare,
      Duration failoverTime) {}

  @Test
  void trafficDoesNotGrowWithTheLogsAndAJoinMovesOnlyItsShare() {
    Result small = new Run(LOG_COUNT / 5).measureGroup();
    Result large = new Run(LOG_COUNT).measureGroup();

    System.out.printf(
        "memberCount=%d%nlogCount=%d %s%nlogCount=%d %s%n",
        MEMBER_COUNT, LOG_COUNT / 5, small, LOG_COUNT, large);
    assertThat(large.idleBytesPerSecond()).isLessThan(small.idleBytesPerSecond() * 11 / 10);
    assertThat(large.joinBytes()).isLessThan(small.joinBytes() * 2);
    assertThat(large.newMemberBytes()).isLessThan(small.newMemberBytes() * 3 / 2);
    assertThat(List.of(small, large))
        .allSatisfy(
            result -> {
              assertThat(result.movedShare()).isBetween(0.85, 1.05);
              assertThat(result.failoverTime()).isLessThan(Duration.ofSeconds(2));
            });
  }

  private static final class Run implements SimulatedNetwork.Observer {
    private final GroupSimulation simulation = new GroupSimulation(1, 1, 4);
    private final int logCount;
    private final ItemList items;
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final Map<SimulatedProcess, Long> bytesByProcess = new HashMap<>();
    private final Map<SimulatedProcess, int[]> servedCountByProcess = new HashMap<>();
    private long takeoverCount;

    Run(int logCount) {
      this.logCount = logCount;
      items = new ItemList(GroupSimulation.createLogNames(0, logCount));
      simulation.cluster.getNetwork().addObserver(this);
    }

    @Override
    public void observeDelivery(Delivery delivery) {
      bytesByProcess.merge(delivery.sender(), (long) delivery.frameBytes(), Long::sum);
      bytesByProcess.merge(delivery.receiver(), (long) delivery.frameBytes(), Long::sum);
    }

    Result measureGroup() {
      for (int index = 0; index < MEMBER_COUNT; index++) {
        startMember();
      }
      waitUntilServed();
      waitUntilNothingMoves();
      assertThat(takeoverCount).as("takeovers of the start").isEqualTo(logCount);
      bytesByProcess.clear();
      simulation.runMillis(5000);
      long idleBytesPerSecond = getMedianBytes() / 5;

      bytesByProcess.clear();
      long joinNanos = simulation.scheduler.getNowNanos();
      Membership newMember = startMember();
      simulation.waitUntil(() -> newMember.getAdmission().isDone());
      long newMemberBytes = bytesByProcess.get(processes.getLast());
      // The standbys are rebalanced within this time.
      simulation.runMillis(36_000);
      waitUntilNothingMoves();
      long joinBytes =
          getMedianBytes()
              - idleBytesPerSecond
                  * (simulation.scheduler.getNowNanos() - joinNanos)
                  / 1_000_000_000;
      long movedCount = takeoverCount - logCount;
      assertThat(servedCountByProcess.get(processes.getLast())[0]).isEqualTo(movedCount);

      SimulatedProcess victim = processes.getLast();
      simulation.cluster.getNetwork().killProcess(victim, true);
      servedCountByProcess.remove(victim);
      long killNanos = simulation.scheduler.getNowNanos();
      waitUntilServed();
      return new Result(
          idleBytesPerSecond,
          joinBytes,
          newMemberBytes,
          movedCount * (MEMBER_COUNT + 1.0) / logCount,
          Duration.ofNanos(simulation.scheduler.getNowNanos() - killNanos));
    }

    private Membership startMember() {
      int zoneIndex = processes.size() % 3;
      SimulatedProcess process = simulation.cluster.createProcess(simulation.createHost(zoneIndex));
      processes.add(process);
      int[] servedCount = new int[1];
      servedCountByProcess.put(process, servedCount);
      return new Membership(
          simulation.createClient(process),
          new ProcessLoop(process),
          new MemberSettings(
              new GroupLogNames(GroupSimulation.GROUP_NAME),
              process.toString(),
              GroupSimulation.getZoneName(zoneIndex),
              process + ":8080",
              items,
              Duration.ofSeconds(1),
              Duration.ofSeconds(3),
              true),
          (_, listener) -> new CountingWorker(listener, servedCount));
    }

    private void waitUntilServed() {
      simulation.scheduler.pollUntilResolved(
          () ->
              servedCountByProcess.values().stream().mapToInt(count -> count[0]).sum() == logCount
                  ? null
                  : "A log is not served",
          POLL_INTERVAL,
          GroupSimulation.TIMEOUT);
    }

    private void waitUntilNothingMoves() {
      for (long previousCount = -1; previousCount != takeoverCount; simulation.runMillis(2000)) {
        previousCount = takeoverCount;
      }
    }

    private long getMedianBytes() {
      return processes.stream().map(bytesByProcess::get).sorted().toList().get(MEMBER_COUNT / 2);
    }

    private final class CountingWorker implements Worker {
      private final Listener listener;
      private final int[] servedCount;
      private boolean isServing;

      CountingWorker(Listener listener, int[] servedCount) {
        this.listener = listener;
        this.servedCount = servedCount;
      }

      @Override
      public void startStandby() {}

      @Override
      public void catchUp() {
        listener.handleCaughtUp();
      }

      @Override
      public void acquire(long token) {
        isServing = true;
        servedCount[0]++;
        takeoverCount++;
        listener.handleServing();
      }

      @Override
      public void release() {
        listener.handleReleased();
      }

      @Override
      public void close() {
        servedCount[0] -= isServing ? 1 : 0;
      }
    }
  }
}
