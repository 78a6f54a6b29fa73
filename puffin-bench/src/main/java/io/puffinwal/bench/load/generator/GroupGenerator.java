package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.ownership.OwnerGroup;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** Submits the due arrivals of the logs that one member serves, until it is interrupted. */
final class GroupGenerator implements Runnable {
  private final MemberContext member;
  private final RunContext run;
  private final OwnerGroup<GroupLogState> group;
  private final Queue<GroupLogLoad> loads = new ConcurrentLinkedQueue<>();
  private final Queue<GroupLogLoad> dueLoads =
      new PriorityQueue<>(Comparator.comparingLong(GroupLogLoad::getNextDueNanos));

  GroupGenerator(MemberContext member, RunContext run, OwnerGroup<GroupLogState> group) {
    this.member = member;
    this.run = run;
    this.group = group;
  }

  /** Returns the ownerships that have started. Thread-safe; the caller removes stopped ones. */
  Queue<GroupLogLoad> getLoads() {
    return loads;
  }

  @Override
  public void run() {
    while (!Thread.currentThread().isInterrupted()) {
      long nowNanos = run.clock().getNanos();
      if (isAnyDue(nowNanos)) {
        member
            .results
            .getThreadBuffer()
            .recordLatency(Latency.SCHEDULER_DELAY, dueLoads.element().getNextDueNanos(), nowNanos);
      }
      while (isAnyDue(nowNanos)) {
        submitArrivals(dueLoads.remove(), nowNanos);
      }
      while (!member.newOwnerships.isEmpty()) {
        var load = new GroupLogLoad(member, run, group, member.newOwnerships.element());
        loads.add(load);
        member.newOwnerships.remove();
        submitArrivals(load, nowNanos);
      }
      LockSupport.parkNanos(member.workload.schedulerInterval.toNanos());
    }
  }

  private boolean isAnyDue(long nowNanos) {
    return !dueLoads.isEmpty() && dueLoads.element().getNextDueNanos() <= nowNanos;
  }

  private void submitArrivals(GroupLogLoad load, long nowNanos) {
    if (load.submitDueArrivals(nowNanos)) {
      dueLoads.add(load);
    }
  }
}
