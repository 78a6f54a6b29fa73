package io.puffinwal.runtime;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A weighted semaphore for one event loop. Not thread-safe.
 *
 * <p>Waiters are served by weight among groups, round-robin among a group's requesters, and in
 * order within a requester. A requester's turn covers as much weight as the largest recent waiter,
 * so requesters share by weight and not by count. Beyond its first permit, a group is granted no
 * more than what then remains free. One group thus holds at most half of the capacity, and permits
 * that it never releases do not block another group. While several groups wait, they hold permits
 * in proportion to their weights.
 */
public final class AsyncSemaphore {
  private final EventLoop loop;
  private final long capacity;
  private final GroupSelector selector = new GroupSelector();
  private final List<GroupState> groups =
      Arrays.stream(SchedulingGroup.values()).map(GroupState::new).toList();
  private long usedWeight;
  private long groupLimit = Long.MAX_VALUE;

  public AsyncSemaphore(EventLoop loop, long capacity) {
    this.loop = loop;
    this.capacity = capacity;
  }

  /** Returns a new unit of fairness, such as one connection. It needs no cleanup. */
  public Requester createRequester() {
    return new Requester();
  }

  /** Returns a permit, or null if {@code weight} is unavailable or a waiter comes first. */
  public @Nullable Permit tryAcquirePermit(SchedulingGroup group, long weight) {
    GroupState state = getState(group);
    return state.queues.isEmpty() && isAvailable(state, weight) && selectGroup() == null
        ? new Permit(state, weight)
        : null;
  }

  /** Accounts for a resource that is already in use. The total may exceed the capacity. */
  public Permit forcePermit(SchedulingGroup group, long weight) {
    return new Permit(getState(group), weight);
  }

  /** Limits the weight that one group may hold, unless it has only one permit. */
  public void setGroupLimit(long weight) {
    groupLimit = weight;
    scheduleGrants();
  }

  public long getCapacity() {
    return capacity;
  }

  public long getUsedWeight() {
    return usedWeight;
  }

  /** Returns true if a requester that is not suspended waits for a permit. */
  public boolean hasWaiters() {
    return groups.stream().anyMatch(state -> !state.queues.isEmpty());
  }

  private GroupState getState(SchedulingGroup group) {
    return groups.get(group.getIndex());
  }

  private boolean isAvailable(GroupState state, long weight) {
    long remainingWeight = capacity - usedWeight - weight;
    return state.heldWeight == 0
        ? remainingWeight >= 0
        : Math.min(remainingWeight, groupLimit) >= state.heldWeight + weight
            && !exceedsShare(state);
  }

  private boolean exceedsShare(GroupState state) {
    long scaledWeight = state.group.scaleCost(state.heldWeight);
    for (GroupState other : groups) {
      if (!other.queues.isEmpty() && scaledWeight > other.group.scaleCost(other.heldWeight)) {
        return true;
      }
    }
    return false;
  }

  private boolean isGrantable(SchedulingGroup group) {
    GroupState state = getState(group);
    return !state.queues.isEmpty()
        && isAvailable(state, getFirst(getFirst(state.queues).waiters).weight);
  }

  /**
   * Returns the group whose turn it is. A group that holds nothing keeps its turn until its waiter
   * fits, so that smaller requests of other groups cannot starve it.
   */
  private @Nullable SchedulingGroup selectGroup() {
    return selector.selectGroup(
        group -> {
          GroupState state = getState(group);
          return !state.queues.isEmpty() && (state.heldWeight == 0 || isGrantable(group));
        });
  }

  private void scheduleGrants() {
    SchedulingGroup group = selectGroup();
    if (group != null && !getState(group).isGrantScheduled && isGrantable(group)) {
      getState(group).isGrantScheduled = true;
      loop.executeInGroup(group, () -> grantPermits(group));
    }
  }

  private void grantPermits(SchedulingGroup group) {
    GroupState state = getState(group);
    while (selectGroup() == group && isGrantable(group)) {
      WaiterQueue queue = getFirst(state.queues);
      Waiter waiter = getFirst(queue.waiters);
      Permit permit = new Permit(state, waiter.weight);
      selector.chargeGroup(group, waiter.weight);
      waiter.scope.close();
      queue.chargeTurn(waiter.weight);
      waiter.onAcquired.accept(permit);
      if (loop.shouldYield()) {
        break;
      }
    }
    state.isGrantScheduled = false;
    scheduleGrants();
  }

  private static <T> T getFirst(Set<T> elements) {
    return elements.iterator().next();
  }

  /** A share of the capacity, held until it is released. */
  public final class Permit {
    private final GroupState state;
    private long weight;

    private Permit(GroupState state, long weight) {
      this.state = state;
      addWeight(weight);
    }

    /** Idempotent. Waiters run in a later task. */
    public void release() {
      addWeight(-weight);
      scheduleGrants();
    }

    private void addWeight(long difference) {
      weight += difference;
      state.heldWeight += difference;
      usedWeight += difference;
    }
  }

  /** The waiters of one caller. */
  public final class Requester {
    private final Map<SchedulingGroup, WaiterQueue> queues = new EnumMap<>(SchedulingGroup.class);
    private boolean isSuspended;

    private Requester() {}

    /**
     * Passes a permit to {@code onAcquired} in a later task of {@code group}, unless {@code scope}
     * closes first. The callback owns the permit, because work that has started may still use the
     * resource after its request is cancelled.
     */
    public void acquirePermit(
        SchedulingGroup group, long weight, RequestScope scope, Consumer<Permit> onAcquired) {
      if (weight <= 0 || weight > capacity) {
        throw new IllegalArgumentException(
            "Expected 0 < weight <= capacity: weight=%d capacity=%d".formatted(weight, capacity));
      }
      if (!scope.isClosed()) {
        WaiterQueue queue = queues.computeIfAbsent(group, key -> new WaiterQueue(this, key));
        queue.waiters.add(new Waiter(queue, weight, scope, onAcquired));
        queue.updateEligibility();
      }
    }

    /** While suspended, this requester's waiters stay queued and delay no other requester. */
    public void setSuspended(boolean isSuspended) {
      this.isSuspended = isSuspended;
      queues.values().forEach(WaiterQueue::updateEligibility);
    }
  }

  private static final class GroupState {
    /** The non-empty queues of requesters that are not suspended, in round-robin order. */
    final Set<WaiterQueue> queues = new LinkedHashSet<>();

    final SchedulingGroup group;
    long heldWeight;

    /** The largest weight granted since the group last had no waiter. */
    long turnLimit;

    boolean isGrantScheduled;

    GroupState(SchedulingGroup group) {
      this.group = group;
    }
  }

  private final class WaiterQueue {
    final Set<Waiter> waiters = new LinkedHashSet<>();
    final Requester requester;
    final GroupState state;
    long turnWeight;

    WaiterQueue(Requester requester, SchedulingGroup group) {
      this.requester = requester;
      state = getState(group);
    }

    /** Moves this queue to the end of its group once its next waiter exceeds the turn. */
    void chargeTurn(long weight) {
      state.turnLimit = state.queues.isEmpty() ? 0 : Math.max(state.turnLimit, weight);
      turnWeight += weight;
      if (waiters.isEmpty() || turnWeight + getFirst(waiters).weight > state.turnLimit) {
        turnWeight = 0;
        state.queues.remove(this);
        updateEligibility();
      }
    }

    void removeWaiter(Waiter waiter) {
      waiters.remove(waiter);
      updateEligibility();
    }

    void updateEligibility() {
      if (waiters.isEmpty() || requester.isSuspended) {
        state.queues.remove(this);
      } else {
        state.queues.add(this);
      }
      scheduleGrants();
    }
  }

  private static final class Waiter {
    final long weight;
    final Consumer<Permit> onAcquired;
    final RequestScope scope;

    Waiter(WaiterQueue queue, long weight, RequestScope parent, Consumer<Permit> onAcquired) {
      this.weight = weight;
      this.onAcquired = onAcquired;
      scope = parent.openChild(() -> queue.removeWaiter(this));
    }
  }
}
