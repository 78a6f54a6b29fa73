package io.puffinwal.ownership.internal.group;

import static io.puffinwal.ownership.internal.group.Assignment.NO_MEMBER;

import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this member's workers match the table, and derives its reports from their states. */
final class WorkerSet {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerSet.class);
  private static final int MAX_REPORT_COUNT = 256;
  private static final int MAX_UNSERVED_NAME_COUNT = 3;
  private static final long MIN_RETRY_NANOS = Duration.ofMillis(250).toNanos();
  private static final long MAX_FENCED_RETRY_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long MAX_FAILED_RETRY_NANOS = Duration.ofSeconds(30).toNanos();

  /** An item's backoff starts anew after this long without an interruption. */
  private static final long BACKOFF_RESET_NANOS = Duration.ofMinutes(1).toNanos();

  private enum Phase {
    IDLE,
    FENCED,
    FAILED,
    STANDBY,
    CATCHING_UP,
    CAUGHT_UP,
    ACQUIRING,
    SERVING,
    RELEASING;

    boolean isFollowing() {
      return this == STANDBY || this == CATCHING_UP || this == CAUGHT_UP;
    }

    boolean isOwning() {
      return this == ACQUIRING || this == SERVING || this == RELEASING;
    }
  }

  private final TaskScope scope;
  private final ItemList items;
  private final Catalog catalog;
  private final AssignmentTable table;
  private final Worker.Factory factory;
  private final Runnable onChange;

  /** The items in which this member has a role, by their index in {@link #items}. */
  private final Map<Integer, Item> itemByIndex = new TreeMap<>();

  /** The items that this member owns without serving them, or of which it is the successor. */
  private final Set<Item> unsettledItems =
      new TreeSet<>(Comparator.comparingInt(item -> item.index));

  /** The tokens at which owners have released units to this member, until the table shows that. */
  private final Map<Long, Long> releasedTokenByUnit = new HashMap<>();

  private int memberId = NO_MEMBER;
  private int assignedCount;
  private int servedCount;
  private int standbyCount;

  /** {@code onChange} runs when the reports may have changed. */
  WorkerSet(
      TaskScope scope,
      ItemList items,
      AssignmentTable table,
      Worker.Factory factory,
      Runnable onChange) {
    this.scope = scope;
    this.items = items;
    this.table = table;
    this.factory = factory;
    this.onChange = onChange;
    catalog = items.getCatalog();
  }

  /** Applies a change of this member's id. {@code NO_MEMBER} closes all workers. */
  void setMemberId(int newMemberId) {
    if (newMemberId != memberId) {
      memberId = newMemberId;
      List.copyOf(itemByIndex.values()).forEach(Item::reconcile);
      table.getAssignments().keySet().forEach(this::reconcileUnit);
    }
  }

  void reconcileUnit(long unitKey) {
    releasedTokenByUnit.computeIfPresent(
        unitKey, (key, token) -> isSuccessor(key, token) ? token : null);
    int endIndex = catalog.findEndIndex(unitKey);
    int startIndex = catalog.findStartIndex(unitKey);
    boolean hasRole =
        startIndex < endIndex
            && hasRole(
                ItemKeys.isSlot(unitKey)
                    ? table.getUnitAssignment(unitKey)
                    : table.getItemAssignment(unitKey));
    for (int index = startIndex; index < endIndex; index++) {
      Item item = hasRole ? itemByIndex.computeIfAbsent(index, Item::new) : itemByIndex.get(index);
      if (item != null) {
        item.reconcile();
      }
    }
  }

  /** Takes a unit over without waiting for the coordinator, if its owner has released it. */
  void handleReport(Report report) {
    if (report.kind() == Report.Kind.RELEASED && isSuccessor(report.key(), report.token())) {
      releasedTokenByUnit.put(report.key(), report.token());
      reconcileUnit(report.key());
    }
  }

  /** Keeps the standbys from all catching up at once, after this member was paused or cut off. */
  void restartStandbys() {
    for (Item item : itemByIndex.values()) {
      if (item.phase == Phase.STANDBY) {
        item.getWorker().startStandby();
      }
    }
  }

  /** Returns the owners of the units that are moving to this member. */
  List<MemberInfo> listDonors() {
    return unsettledItems.stream()
        .filter(item -> !item.isAssigned)
        .map(item -> table.findMember(table.getItemAssignment(item.key).ownerId()))
        .filter(Objects::nonNull)
        .toList();
  }

  MemberStatus createStatus() {
    List<String> unservedNames =
        unsettledItems.stream()
            .filter(item -> item.isAssigned && item.phase != Phase.SERVING)
            .limit(MAX_UNSERVED_NAME_COUNT)
            .map(item -> items.getName(item.index))
            .toList();
    return new MemberStatus(assignedCount, servedCount, standbyCount, unservedNames);
  }

  List<Report> createReports() {
    List<Report> reports = new ArrayList<>();
    Map<Long, Boolean> isCompleteByUnit = new TreeMap<>();
    for (Item item : unsettledItems) {
      long unitKey = table.getUnitKey(item.key);
      Assignment assignment = getAssignment(unitKey);
      if (item.isAssigned && assignment.isReleasing()) {
        // The successor gets the next token, so the coordinator must raise this one first.
        boolean needsToken = item.usedEpoch > assignment.token();
        if (needsToken) {
          reports.add(new Report(Report.Kind.FENCED, item.key, assignment.token(), item.usedEpoch));
        }
        isCompleteByUnit.merge(unitKey, !item.phase.isOwning() && !needsToken, Boolean::logicalAnd);
        continue;
      }
      if (!item.isAssigned && !assignment.isReleasing()) {
        isCompleteByUnit.merge(unitKey, item.phase == Phase.CAUGHT_UP, Boolean::logicalAnd);
      }
      if (item.phase == Phase.FAILED) {
        reports.add(new Report(Report.Kind.FAILED, item.key, assignment.token(), 0));
      } else if (item.isAssigned && !item.phase.isOwning() && !item.canUseToken(assignment)) {
        reports.add(new Report(Report.Kind.FENCED, item.key, assignment.token(), item.usedEpoch));
      }
    }
    // The greatest epoch of a slot comes first, so that one new token suffices.
    reports.sort(Comparator.comparingLong(report -> -report.epoch()));
    isCompleteByUnit.forEach(
        (unitKey, isComplete) -> {
          if (isComplete) {
            Assignment assignment = table.getUnitAssignment(unitKey);
            Report.Kind kind = assignment.isReleasing() ? Report.Kind.RELEASED : Report.Kind.READY;
            reports.add(new Report(kind, unitKey, assignment.token(), 0));
          }
        });
    return List.copyOf(reports.subList(0, Math.min(reports.size(), MAX_REPORT_COUNT)));
  }

  /** Returns the table's assignment, or the one that the owner's release will cause. */
  private Assignment getAssignment(long unitKey) {
    Assignment assignment = table.getUnitAssignment(unitKey);
    Long releasedToken = releasedTokenByUnit.get(unitKey);
    return releasedToken != null && assignment.isReleasing() && isSuccessor(unitKey, releasedToken)
        ? assignment.withOwner(memberId)
        : assignment;
  }

  private boolean isSuccessor(long unitKey, long token) {
    Assignment assignment = table.getUnitAssignment(unitKey);
    return memberId != NO_MEMBER
        && assignment.successorId() == memberId
        && assignment.token() == token;
  }

  private boolean hasRole(Assignment assignment) {
    return memberId != NO_MEMBER
        && (assignment.ownerId() == memberId
            || assignment.successorId() == memberId
            || assignment.standbyId() == memberId);
  }

  private final class Item {
    final int index;
    final long key;
    Phase phase = Phase.IDLE;
    boolean isAssigned;

    /** No token up to this one can succeed. */
    long usedEpoch;

    private @Nullable Worker worker;
    private @Nullable TaskScope workerScope;
    private boolean isBackingOff;
    private int interruptionCount;
    private long lastInterruptionNanos;

    Item(int index) {
      this.index = index;
      key = catalog.getKey(index);
    }

    boolean canUseToken(Assignment assignment) {
      return assignment.token() > usedEpoch;
    }

    void reconcile() {
      Assignment assignment = getAssignment(table.getUnitKey(key));
      boolean hasRole = hasRole(assignment);
      boolean isSuccessor = hasRole && assignment.successorId() == memberId;
      assignedCount -= isAssigned ? 1 : 0;
      isAssigned = hasRole && assignment.ownerId() == memberId;
      assignedCount += isAssigned ? 1 : 0;
      if (!hasRole) {
        closeWorker(Phase.IDLE);
        itemByIndex.remove(index);
      } else if (isAssigned) {
        reconcileOwner(assignment);
      } else {
        reconcileFollower(assignment, isSuccessor);
      }
      boolean isUnsettled =
          isSuccessor || (isAssigned && (phase != Phase.SERVING || assignment.isReleasing()));
      if (isUnsettled) {
        unsettledItems.add(this);
        onChange.run();
      } else {
        unsettledItems.remove(this);
      }
    }

    private void reconcileOwner(Assignment assignment) {
      if (assignment.isReleasing()) {
        if (phase == Phase.SERVING) {
          setPhase(Phase.RELEASING);
          getWorker().release();
        } else if (phase != Phase.RELEASING) {
          closeWorker(Phase.IDLE);
        }
      } else if (!phase.isOwning()
          && canUseToken(assignment)
          && !(phase == Phase.FENCED && isBackingOff)) {
        usedEpoch = assignment.token();
        setPhase(Phase.ACQUIRING);
        getWorker().acquire(assignment.token());
      }
    }

    private void reconcileFollower(Assignment assignment, boolean isSuccessor) {
      if (phase.isOwning()) {
        closeWorker(Phase.IDLE);
      }
      if (phase == Phase.FAILED && isBackingOff) {
        return;
      }
      if (isSuccessor && phase != Phase.CATCHING_UP && phase != Phase.CAUGHT_UP) {
        setPhase(Phase.CATCHING_UP);
        MemberInfo owner = table.findMember(assignment.ownerId());
        if (owner == null || owner.isLeaving()) {
          getWorker().catchUp();
        } else {
          getWorker().catchUpAtLimitedRate();
        }
      } else if (!isSuccessor) {
        if (worker == null) {
          getWorker().startStandby();
        } else if (phase != Phase.STANDBY) {
          worker.cancelCatchUp();
        }
        setPhase(Phase.STANDBY);
      }
    }

    private void setPhase(Phase newPhase) {
      servedCount += (newPhase == Phase.SERVING ? 1 : 0) - (phase == Phase.SERVING ? 1 : 0);
      standbyCount += (newPhase.isFollowing() ? 1 : 0) - (phase.isFollowing() ? 1 : 0);
      phase = newPhase;
    }

    private Worker getWorker() {
      if (worker == null) {
        workerScope = scope.createChild();
        worker = factory.createWorker(items.getName(index), new WorkerEvents(workerScope));
      }
      return worker;
    }

    private void closeWorker(Phase newPhase) {
      if (worker != null && workerScope != null) {
        workerScope.close();
        worker.close();
      }
      worker = null;
      setPhase(newPhase);
    }

    private void advancePhase(Phase expectedPhase, Phase newPhase) {
      if (phase == expectedPhase) {
        setPhase(newPhase);
        reconcile();
      }
    }

    /** The first retry of a fenced owner is immediate. A failure lasts until it is reported. */
    private void interruptWorker(Phase newPhase) {
      closeWorker(newPhase);
      long nowNanos = scope.getNanoTime();
      if (nowNanos - lastInterruptionNanos > BACKOFF_RESET_NANOS) {
        interruptionCount = 0;
      }
      lastInterruptionNanos = nowNanos;
      int count = ++interruptionCount;
      isBackingOff = true;
      scope.schedule(
          newPhase == Phase.FENCED
              ? FailureHistory.computeBackoffNanos(
                  MIN_RETRY_NANOS, count - 2, MAX_FENCED_RETRY_NANOS)
              : FailureHistory.computeBackoffNanos(
                  MIN_RETRY_NANOS, count + 1, MAX_FAILED_RETRY_NANOS),
          () -> {
            if (count == interruptionCount && equals(itemByIndex.get(index))) {
              isBackingOff = false;
              reconcile();
            }
          });
      reconcile();
    }

    private final class WorkerEvents implements Worker.Listener {
      private final TaskScope eventScope;

      WorkerEvents(TaskScope eventScope) {
        this.eventScope = eventScope;
      }

      @Override
      public void handleCaughtUp() {
        eventScope.execute(() -> advancePhase(Phase.CATCHING_UP, Phase.CAUGHT_UP));
      }

      @Override
      public void handleServing() {
        eventScope.execute(() -> advancePhase(Phase.ACQUIRING, Phase.SERVING));
      }

      @Override
      public void handleReleased() {
        eventScope.execute(
            () -> {
              closeWorker(Phase.IDLE);
              reconcile();
            });
      }

      @Override
      public void handleFenced(long epoch) {
        eventScope.execute(
            () -> {
              usedEpoch = Math.max(usedEpoch, epoch);
              interruptWorker(Phase.FENCED);
            });
      }

      @Override
      public void handleFailure(Throwable cause) {
        eventScope.execute(
            () -> {
              LOG.error("Cannot serve or follow: name={}", items.getName(index), cause);
              interruptWorker(Phase.FAILED);
            });
      }
    }
  }
}
