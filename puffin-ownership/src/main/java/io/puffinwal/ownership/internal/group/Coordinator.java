package io.puffinwal.ownership.internal.group;

import static io.puffinwal.ownership.internal.group.Assignment.NO_MEMBER;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.internal.io.MessageFollower;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The role of the member that holds the assignment log: it admits and evicts members, and writes
 * the planner's decisions. Members act only on committed updates, so a deposed coordinator changes
 * nothing.
 */
final class Coordinator implements MemberMonitor.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /** The silence after which the heartbeat log of a process outside the table is deleted. */
  private static final long DELETION_SILENCE_NANOS = Duration.ofSeconds(30).toNanos();

  /** A plan visits every unit, so the changes of this long share one. */
  private static final long PLAN_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  private final GroupContext context;
  private final TaskScope scope;
  private final MemberMonitor monitor;
  private final AssignmentTable table = new AssignmentTable();
  private final Planner planner;
  private final TableWriter tableWriter;
  private final LogWriter writer;
  private final MemberDiscovery discovery;
  private final TableLagTracker lagTracker = new TableLagTracker();

  /** For each unknown catalog, the last member that named it since the last periodic update. */
  private final Map<Long, MemberInfo> memberByUnknownDigest = new TreeMap<>();

  private boolean isPlanScheduled;
  private boolean hasResigned;

  /** {@code committedTable} must include every update that precedes {@code writer}. */
  Coordinator(
      GroupContext context,
      Duration rebalanceDelay,
      LogWriter writer,
      AssignmentTable committedTable,
      MemberMonitor monitor) {
    this.context = context;
    this.writer = writer;
    this.monitor = monitor;
    scope = context.scope().createChild();
    table.applyUpdate(committedTable.createCheckpoint(committedTable.getStatus()));
    planner =
        new Planner(
            table,
            rebalanceDelay,
            Duration.ofNanos(context.self().failureTimeoutNanos()),
            scope.getLoop().getRandom());
    tableWriter = new TableWriter(scope, writer, table, this::createStatus);
    discovery =
        new MemberDiscovery(
            context,
            scope,
            name -> monitor.watchMember(name, context.self().failureTimeoutNanos()));
  }

  void start() {
    monitor.setMembers(table.getMembers().values());
    monitor.watchMember(context.self().name(), context.self().failureTimeoutNanos());
    monitor.setListener(this);
    table.getMembers().values().forEach(member -> handleSilence(member.name()));
    updatePlan();
    tableWriter.writeHeartbeat();
    scope.schedulePeriodically(
        context.getHeartbeatIntervalNanos(),
        () -> {
          if (!tableWriter.isStalled(0)) {
            lagTracker.advanceClock(context.getHeartbeatIntervalNanos());
          }
          if (lagTracker.isUnheard(context.self())) {
            handleLag(context.self());
          }
          updatePlan();
          tableWriter.writeHeartbeat();
        });
  }

  /** Stops, and tells the other members to elect a successor without waiting for a timeout. */
  CompletableFuture<?> resign() {
    hasResigned = true;
    CompletableFuture<?> commit = tableWriter.writeUpdate();
    close();
    return commit;
  }

  void close() {
    scope.close();
    discovery.close();
    monitor.setListener(MemberMonitor.Listener.NONE);
  }

  @Override
  public void handleHeartbeat(Heartbeat heartbeat) {
    MemberInfo member = heartbeat.member();
    lagTracker.recordHeartbeat(heartbeat);
    if (lagTracker.isLagging(member)) {
      handleLag(member);
      return;
    }
    int memberId = planner.findMemberId(member.name());
    MemberInfo known = table.findMember(memberId);
    if (known != null && known.incarnation() != member.incarnation()) {
      evictMember(member.name(), "it has restarted");
      memberId = NO_MEMBER;
    }
    if (member.catalogDigest() == context.catalog().getDigest()) {
      planner.addCatalog(context.catalog());
    }
    if (!planner.hasCatalog(member.catalogDigest())) {
      memberByUnknownDigest.put(member.catalogDigest(), member);
    }
    if (memberId == NO_MEMBER) {
      tryAdmitMember(member);
    } else {
      planner.updateMember(memberId, member);
      for (Report report : heartbeat.reports()) {
        planner.handleReport(memberId, report, scope.getNanoTime());
      }
    }
    publishChanges();
  }

  @Override
  public void handleCatalog(Catalog catalog, MemberInfo sender) {
    planner.addCatalog(catalog);
    if (planner.findMemberId(sender.name()) == NO_MEMBER) {
      tryAdmitMember(sender);
    }
    publishChanges();
  }

  @Override
  public void handleSilence(String memberName) {
    MemberInfo member = table.findMember(planner.findMemberId(memberName));
    if (member == null) {
      LogRange range = monitor.findSilentRange(memberName, 0);
      if (MessageFollower.ABSENT.equals(range)) {
        monitor.unwatchMember(memberName);
      } else if (range != null
          && monitor.findSilentRange(memberName, DELETION_SILENCE_NANOS) != null) {
        monitor.unwatchMember(memberName);
        discovery.deleteHeartbeatLog(memberName, range);
      }
    } else if (member.incarnation() != context.self().incarnation()
        && monitor.findSilentRange(memberName, member.failureTimeoutNanos()) != null
        && !isUpdateOverdue()) {
      evictMember(memberName, "its heartbeats have stopped");
      publishChanges();
    }
  }

  /** Allows for this member's round trip. A wait above the failure timeout was an outage. */
  private boolean isUpdateOverdue() {
    long waitNanos = tableWriter.getLastWaitNanos();
    long roundTripNanos = waitNanos > context.self().failureTimeoutNanos() ? 0 : waitNanos;
    return tableWriter.isStalled(roundTripNanos + context.getHeartbeatIntervalNanos());
  }

  /** A coordinator that lags stops, and the others then elect one that evicts it. */
  private void handleLag(MemberInfo member) {
    if (member.incarnation() == context.self().incarnation()) {
      writer.close();
    } else if (planner.findMemberId(member.name()) != NO_MEMBER) {
      evictMember(member.name(), "it does not receive the assignments");
      publishChanges();
    }
  }

  private void tryAdmitMember(MemberInfo member) {
    if (!member.isLeaving()
        && !lagTracker.isLagging(member)
        && planner.hasCatalog(member.catalogDigest())) {
      LOG.info("Admitted a member: group={} member={}", context.names().groupName(), member.name());
      planner.admitMember(member, scope.getNanoTime());
    }
  }

  private void evictMember(String memberName, String reason) {
    LOG.warn(
        "Evicted a member, because {}: group={} member={}",
        reason,
        context.names().groupName(),
        memberName);
    planner.evictMember(memberName, scope.getNanoTime());
  }

  private void publishChanges() {
    if (!isPlanScheduled && planner.isPlanDue(scope.getNanoTime())) {
      isPlanScheduled = true;
      scope.schedule(
          PLAN_DELAY_NANOS,
          () -> {
            isPlanScheduled = false;
            updatePlan();
          });
    }
    tableWriter.writeChanges();
  }

  /** While no update commits, members see no request, so no move may time out. */
  private void updatePlan() {
    if (planner.isPlanDue(scope.getNanoTime())
        && !tableWriter.isStalled(context.getHeartbeatIntervalNanos())) {
      planner.updatePlan(scope.getNanoTime());
      tableWriter.writeChanges();
    }
  }

  private CoordinatorStatus createStatus() {
    int servedCount =
        table.getMembers().values().stream()
            .mapToInt(member -> monitor.getStatus(member.name()).servedCount())
            .sum();
    memberByUnknownDigest.keySet().removeIf(planner::hasCatalog);
    List<String> catalogRequests =
        memberByUnknownDigest.values().stream().map(MemberInfo::name).toList();
    memberByUnknownDigest.clear();
    MemberInfo self = context.self();
    return new CoordinatorStatus(
        self.name(),
        self.zone(),
        self.failureTimeoutNanos(),
        hasResigned,
        planner.getLastMemberId(),
        planner.getItemCount(),
        Math.max(0, planner.getItemCount() - servedCount),
        catalogRequests);
  }
}
