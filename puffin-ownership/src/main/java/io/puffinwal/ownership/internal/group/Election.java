package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.internal.io.MessageFollower;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this member the coordinator when the assignment log is silent. Members wait longer by rank.
 * Each opens the log at the epoch after the one that it saw, so a late candidate cannot depose the
 * winner.
 */
final class Election {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);

  /** This rank is shared by all further members, which add a random delay. */
  private static final int LAST_RANK = 3;

  private final GroupContext context;
  private final TaskScope scope;
  private final Duration rebalanceDelay;
  private final TableFollower tableFollower;
  private final SilenceDetector detector;
  private final MemberMonitor monitor;
  private int rank = LAST_RANK;
  private String rankedCoordinatorName = "";
  private long usedEpoch;

  /** The least silence before the next attempt. It is positive after a failed attempt. */
  private long minSilenceNanos;

  private boolean isOpening;
  private @Nullable LogWriter writer;
  private @Nullable Coordinator coordinator;

  Election(GroupContext context, Duration rebalanceDelay, TableFollower tableFollower) {
    this.context = context;
    this.rebalanceDelay = rebalanceDelay;
    this.tableFollower = tableFollower;
    scope = context.scope().createChild();
    detector = new SilenceDetector(context, tableFollower.getFollower(), this::tryTakeOver);
    monitor = new MemberMonitor(context);
  }

  boolean isCoordinator() {
    return coordinator != null;
  }

  void handleTick(GracePhase gracePhase) {
    if (writer == null && !isOpening) {
      detector.handleTick(gracePhase, getCoordinatorTimeoutNanos());
    }
    monitor.handleTick(gracePhase);
  }

  void handleUpdate(boolean hasMemberChange) {
    CoordinatorStatus status = tableFollower.getTable().getStatus();
    minSilenceNanos = 0;
    if (hasMemberChange || !status.name().equals(rankedCoordinatorName)) {
      updateRank();
    }
    if (status.hasResigned() && rank == 0) {
      detector.queryRange();
    }
  }

  /** Stops taking part. Returns a future that completes when a resignation, if any, has ended. */
  CompletableFuture<?> resign() {
    scope.close();
    return coordinator == null ? CompletableFuture.completedFuture(true) : coordinator.resign();
  }

  void close() {
    scope.close();
    if (coordinator != null) {
      coordinator.close();
    }
    if (writer != null) {
      writer.close();
    }
    monitor.setMembers(List.of());
  }

  /** The oldest member outside the coordinator's zone comes first, and follows all heartbeats. */
  private void updateRank() {
    AssignmentTable table = tableFollower.getTable();
    CoordinatorStatus status = table.getStatus();
    rankedCoordinatorName = status.name();
    int index =
        table.getMembers().values().stream()
            .filter(member -> !member.name().equals(status.name()))
            .sorted(
                Comparator.comparing(MemberInfo::isLeaving)
                    .thenComparing(member -> member.zone().equals(status.zone())))
            .limit(LAST_RANK)
            .map(MemberInfo::incarnation)
            .toList()
            .indexOf(context.self().incarnation());
    rank = index < 0 ? LAST_RANK : index;
    if (writer == null) {
      monitor.setMembers(rank == 0 ? table.getMembers().values() : List.of());
    }
  }

  private long getCoordinatorTimeoutNanos() {
    long timeoutNanos = tableFollower.getTable().getStatus().failureTimeoutNanos();
    return timeoutNanos > 0 ? timeoutNanos : context.self().failureTimeoutNanos();
  }

  private long computeRequiredSilenceNanos() {
    AssignmentTable table = tableFollower.getTable();
    CoordinatorStatus status = table.getStatus();
    boolean isVacant =
        status.hasResigned() || MessageFollower.ABSENT.equals(detector.findSilentRange(0));
    // Ranks keep candidates apart, and the restarted only member of a group has no rival.
    boolean isPredecessor = status.name().equals(context.self().name());
    long timeoutNanos = isVacant ? 0 : getCoordinatorTimeoutNanos();
    if (table.getMembers().isEmpty() || (isPredecessor && table.getMembers().size() == 1)) {
      return timeoutNanos;
    }
    long rankNanos = rank * 2L * context.getHeartbeatIntervalNanos();
    return timeoutNanos + (rank == LAST_RANK ? context.drawDelayNanos(rankNanos) : rankNanos);
  }

  private void tryTakeOver() {
    LogRange range =
        detector.findSilentRange(Math.max(minSilenceNanos, computeRequiredSilenceNanos()));
    if (range == null || isOpening || writer != null || scope.isClosed()) {
      return;
    }
    isOpening = true;
    usedEpoch = Math.max(usedEpoch, range.epoch()) + 1;
    if (rank == LAST_RANK) {
      // Members that started together tick together. Their opens would each get a minority.
      scope.schedule(
          context.drawDelayNanos(context.getHeartbeatIntervalNanos()), this::openAssignmentLog);
    } else {
      openAssignmentLog();
    }
  }

  private void openAssignmentLog() {
    scope.handleOpen(
        context.client().openWriter(context.names().getAssignmentLog(), usedEpoch),
        this::handleOpen,
        this::handleLoss);
  }

  private void handleOpen(LogWriter newWriter) {
    isOpening = false;
    writer = newWriter;
    TaskScope term = scope.createChild();
    term.handleResult(
        newWriter.waitForTermination(),
        cause -> {
          term.close();
          handleLoss(cause);
        },
        failure -> {});
    if (tableFollower.getFollower().getNextSequence() == newWriter.getSettledEndSequence()) {
      startCoordinator(newWriter);
      return;
    }
    tableFollower
        .getFollower()
        .queryRange(
            range -> {
              if (!term.isClosed()) {
                startCoordinator(newWriter);
              }
            },
            failure -> newWriter.close());
  }

  private void startCoordinator(LogWriter newWriter) {
    LOG.info(
        "This member is the coordinator: group={} member={} epoch={}",
        context.names().groupName(),
        context.self().name(),
        newWriter.getEpoch());
    coordinator =
        new Coordinator(context, rebalanceDelay, newWriter, tableFollower.getTable(), monitor);
    coordinator.start();
  }

  private void handleLoss(Throwable cause) {
    LOG.info(
        "This member is not the coordinator: group={} member={} cause={}",
        context.names().groupName(),
        context.self().name(),
        cause.getMessage());
    if (cause instanceof FencedException fenced) {
      usedEpoch = Math.max(usedEpoch, fenced.getFencingEpoch());
    }
    if (coordinator != null) {
      coordinator.close();
    }
    coordinator = null;
    writer = null;
    isOpening = false;
    minSilenceNanos = context.drawDelayNanos(getCoordinatorTimeoutNanos());
    detector.resetSilence(0);
    updateRank();
  }
}
