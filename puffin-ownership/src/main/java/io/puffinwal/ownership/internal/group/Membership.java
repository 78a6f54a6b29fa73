package io.puffinwal.ownership.internal.group;

import static io.puffinwal.ownership.internal.group.Assignment.NO_MEMBER;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's part in a group. It never gives up an item because its own heartbeats are late:
 * only the table and fencing do that. The getters are thread-safe.
 */
public final class Membership implements HeartbeatWriter.Listener {
  /** A leaving member stops when it has handed over no item for this long. */
  static final long LEAVE_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long CLEANUP_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final GroupContext context;
  private final TaskScope scope;
  private final HeartbeatWriter heartbeats;
  private final TableFollower tableFollower;
  private final WorkerSet workers;
  private final Election election;

  /** Follows the members that hand items over to this one, for their reports of a release. */
  private final MemberMonitor donors;

  private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
  private final CompletableFuture<Throwable> termination = new CompletableFuture<>();
  private final CompletableFuture<Throwable> replacement = new CompletableFuture<>();
  private volatile int memberId = NO_MEMBER;
  private volatile MemberStatus status = MemberStatus.EMPTY;
  private volatile long lastUpdateNanos;
  private boolean isJoinRequestBlocked;
  private boolean isLeaving;
  private boolean hasLeft;

  /** Starts to join the group. Must be called on {@code loop}. */
  public Membership(
      PuffinClient client, GroupLoop loop, MemberSettings settings, Worker.Factory factory) {
    scope = new TaskScope(loop, loop);
    Catalog catalog = settings.items().getCatalog();
    MemberInfo self =
        new MemberInfo(
            settings.memberName(),
            loop.getRandom().nextLong(),
            settings.zone(),
            settings.address(),
            settings.failureTimeout().toNanos(),
            catalog.getDigest(),
            settings.acceptsStandbys(),
            false);
    context = new GroupContext(client, settings.names(), scope, self, catalog);
    heartbeats = new HeartbeatWriter(context, this);
    tableFollower = new TableFollower(scope, client, settings.names(), this::handleUpdate);
    workers =
        new WorkerSet(
            scope, settings.items(), tableFollower.getTable(), factory, heartbeats::sendChanges);
    election = new Election(context, settings.rebalanceDelay(), tableFollower);
    donors = new MemberMonitor(context);
    donors.setListener(
        new MemberMonitor.Listener() {
          @Override
          public void handleHeartbeat(Heartbeat heartbeat) {
            heartbeat.reports().forEach(workers::handleReport);
          }
        });
    lastUpdateNanos = loop.getNanoTime();
    heartbeats.start();
  }

  public AssignmentTable getTable() {
    return tableFollower.getTable();
  }

  /** Returns the counts of the last heartbeat. */
  public MemberStatus getStatus() {
    return status;
  }

  /** Returns the time since the last update from a coordinator. */
  public Duration getUpdateAge() {
    return Duration.ofNanos(scope.getNanoTime() - lastUpdateNanos);
  }

  /** Returns a future that completes when the table first lists this member. */
  public CompletableFuture<Boolean> getAdmission() {
    return admission;
  }

  /** Returns a future with the reason why this member has stopped. */
  public CompletableFuture<Throwable> getTermination() {
    return termination;
  }

  /**
   * Returns a future that completes when another process has taken this member's name. Unless it is
   * stopped, this member joins again after that one has ended.
   */
  public CompletableFuture<Throwable> getReplacement() {
    return replacement;
  }

  /** Hands all items over, and then stops. */
  public void leaveGroup() {
    if (!isLeaving && !scope.isClosed()) {
      isLeaving = true;
      heartbeats.sendChanges();
      checkLeaveProgress(Integer.MAX_VALUE, scope.getNanoTime());
      if (memberId == NO_MEMBER) {
        finishLeaving();
      }
    }
  }

  /** Stops at once. The other members notice that as they would a crash. */
  public void stop(Throwable cause) {
    if (!scope.isClosed()) {
      workers.setMemberId(NO_MEMBER);
      scope.close();
      election.close();
      donors.setMembers(List.of());
      heartbeats.close();
      tableFollower.getFollower().close();
      status = MemberStatus.EMPTY;
      admission.completeExceptionally(cause);
      termination.complete(cause);
    }
  }

  @Override
  public Heartbeat createHeartbeat() {
    status = workers.createStatus();
    return new Heartbeat(
        context.self().withLeaving(isLeaving),
        status,
        workers.createReports(),
        Math.max(0, tableFollower.getFollower().getNextSequence()),
        heartbeats.getFirstEpoch());
  }

  @Override
  public void handleTick(GracePhase gracePhase) {
    election.handleTick(gracePhase);
    // A donor stays watched until a tick, because its next move usually follows at once.
    donors.setMembers(workers.listDonors());
    if (memberId == NO_MEMBER && !isJoinRequestBlocked && !election.isCoordinator()) {
      isJoinRequestBlocked = true;
      Runnable unblock =
          () ->
              scope.schedule(
                  context.drawDelayNanos(context.self().failureTimeoutNanos()),
                  () -> isJoinRequestBlocked = false);
      scope.handleResult(
          MemberDiscovery.requestListing(context),
          result -> unblock.run(),
          failure -> unblock.run());
    }
  }

  @Override
  public void handleStall() {
    workers.restartStandbys();
  }

  /**
   * Keeps this process's position among those with its name, so that joining again does not replace
   * a later one. Must be called in the task that has created this membership.
   */
  public void inheritFirstEpoch(Membership previous) {
    heartbeats.setFirstEpoch(previous.heartbeats.getFirstEpoch());
  }

  /** A recovery of the log can also add records, so the table must confirm the other process. */
  @Override
  public void handleForeignHeartbeat() {
    MemberInfo self = context.self();
    if (getTable().getMembers().values().stream()
        .anyMatch(
            other ->
                other.name().equals(self.name()) && other.incarnation() != self.incarnation())) {
      replacement.complete(
          new ClosedException(
              "Another process has joined with this member's name: group=%s memberName=%s. Give each process its own name."
                  .formatted(context.names().groupName(), self.name())));
    }
  }

  @Override
  public void handleFatalFailure(Throwable cause) {
    stop(cause);
  }

  private void handleUpdate(boolean hasMemberChange, List<Long> changedUnitKeys) {
    lastUpdateNanos = scope.getNanoTime();
    if (hasMemberChange) {
      updateMemberId(getTable().findMemberId(context.self()));
    }
    changedUnitKeys.forEach(workers::reconcileUnit);
    workers
        .listDonors()
        .forEach(donor -> donors.watchMember(donor.name(), donor.failureTimeoutNanos()));
    if (getTable().getStatus().catalogRequests().contains(context.self().name())) {
      heartbeats.sendCatalog();
    }
    election.handleUpdate(hasMemberChange);
    if (isLeaving && memberId == NO_MEMBER) {
      finishLeaving();
    }
  }

  private void updateMemberId(int newMemberId) {
    if (memberId != NO_MEMBER && newMemberId != memberId && !isLeaving) {
      LOG.warn(
          "This member was evicted, and joins again: group={} member={}",
          context.names().groupName(),
          context.self().name());
    }
    memberId = newMemberId;
    workers.setMemberId(newMemberId);
    if (newMemberId != NO_MEMBER) {
      admission.complete(true);
    }
  }

  private void checkLeaveProgress(int previousCount, long progressNanos) {
    int assignedCount = workers.createStatus().assignedCount();
    long lastProgressNanos = assignedCount < previousCount ? scope.getNanoTime() : progressNanos;
    if (scope.getNanoTime() - lastProgressNanos < LEAVE_TIMEOUT_NANOS) {
      scope.schedule(
          context.getHeartbeatIntervalNanos(),
          () -> checkLeaveProgress(assignedCount, lastProgressNanos));
    } else {
      LOG.warn(
          "Stopped without a complete handover: group={} member={} remainingCount={}",
          context.names().groupName(),
          context.self().name(),
          assignedCount);
      stop(createClosedException());
    }
  }

  private void finishLeaving() {
    if (!hasLeft) {
      hasLeft = true;
      Runnable stop = () -> stop(createClosedException());
      scope.schedule(CLEANUP_TIMEOUT_NANOS, stop);
      scope.handleResult(
          CompletableFuture.allOf(election.resign(), heartbeats.deleteLog()),
          result -> stop.run(),
          failure -> stop.run());
    }
  }

  private ClosedException createClosedException() {
    return new ClosedException("Member has left its group: group=" + context.names().groupName());
  }
}
