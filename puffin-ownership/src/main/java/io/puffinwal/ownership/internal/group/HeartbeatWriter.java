package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageWriter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends this member's heartbeats to its own log, and truncates that log. */
final class HeartbeatWriter {
  /** The member, from the point of view of its heartbeats. */
  interface Listener {
    Heartbeat createHeartbeat();

    /** Reports a committed periodic heartbeat; see {@link SilenceDetector#handleTick}. */
    void handleTick(GracePhase gracePhase);

    /** Reports that no heartbeat has committed for the failure timeout, once per stall. */
    void handleStall();

    /** Reports that this member's log is fenced and has grown since. It may repeat. */
    void handleForeignHeartbeat();

    /** Reports that the first open has failed, or that the client is closed. */
    void handleFatalFailure(Throwable cause);
  }

  static final long MAX_GRACE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatWriter.class);
  private static final int RETAINED_RECORD_COUNT = 512;
  private static final int MAX_PENDING_MESSAGE_COUNT = 4;

  private final GroupContext context;
  private final TaskScope scope;
  private final String logName;
  private final Listener listener;
  private @Nullable Session session;
  private boolean hasOpened;
  private long firstEpoch;
  private long lastTickNanos;
  private boolean isStalled;

  /** After an outage, the others get as long again to reconnect, up to a limit. */
  private long graceNanos;

  HeartbeatWriter(GroupContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
    scope = context.scope().createChild();
    logName = context.names().getHeartbeatLog(context.self().name());
  }

  void start() {
    scope.handleOpen(
        context.client().openWriter(logName),
        writer -> {
          lastTickNanos = hasOpened ? lastTickNanos : scope.getNanoTime();
          firstEpoch = firstEpoch == 0 ? writer.getEpoch() : firstEpoch;
          hasOpened = true;
          session = new Session(writer);
          session.start();
        },
        this::handleOpenFailure);
  }

  /** See {@link Heartbeat#firstEpoch}. */
  long getFirstEpoch() {
    return firstEpoch;
  }

  void setFirstEpoch(long epoch) {
    firstEpoch = epoch;
  }

  /** Sends a heartbeat before the next periodic one if it has news for the coordinator. */
  void sendChanges() {
    if (session != null) {
      session.scheduleChanges();
    }
  }

  void sendCatalog() {
    if (session != null) {
      session.sendCatalog();
    }
  }

  /** Stops the heartbeats. Returns a future that completes when the log's deletion has ended. */
  CompletableFuture<?> deleteLog() {
    scope.close();
    return session == null ? CompletableFuture.completedFuture(true) : session.writer.deleteLog();
  }

  void close() {
    scope.close();
    if (session != null) {
      session.writer.close();
    }
  }

  /**
   * A slow member's ticks are whole intervals apart. A gap of exactly the failure timeout causes no
   * election, so it must not suspend a coordinator's evictions either.
   */
  private void checkStall() {
    long maxGapNanos =
        context.self().failureTimeoutNanos() + context.getHeartbeatIntervalNanos() / 2;
    if (!isStalled && scope.getNanoTime() - lastTickNanos > maxGapNanos) {
      isStalled = true;
      listener.handleStall();
    }
  }

  private void handleOpenFailure(Throwable cause) {
    if (!hasOpened || cause instanceof ClosedException) {
      listener.handleFatalFailure(cause);
    } else {
      handleFailure(cause);
    }
  }

  private void handleFailure(Throwable cause) {
    if (cause instanceof FencedException) {
      reopenIfUnused(-1);
    } else if (cause instanceof ClosedException) {
      // The client is closed, or the log has lost heartbeats. Only the open distinguishes that.
      start();
    } else {
      LOG.warn("Cannot write heartbeats: log={} cause={}", logName, cause.getMessage());
      scope.schedule(context.drawDelayNanos(context.getHeartbeatIntervalNanos()), this::start);
    }
  }

  /**
   * The log was fenced by a coordinator that deleted it, by an operator, or by another process with
   * this member's name. Reopening in the last case would make the two evict each other for ever.
   */
  private void reopenIfUnused(long previousEndSequence) {
    scope.handleResult(
        context.client().openReader(logName).getRange(),
        range -> {
          long endSequence = range.endSequenceExclusive();
          if (endSequence == previousEndSequence) {
            start();
          } else if (previousEndSequence < 0) {
            scope.schedule(context.self().failureTimeoutNanos(), () -> reopenIfUnused(endSequence));
          } else {
            reopenIfLater(endSequence);
          }
        },
        failure -> {
          if (failure instanceof LogNotFoundException || failure instanceof ClosedException) {
            start();
          } else {
            scope.schedule(context.self().failureTimeoutNanos(), () -> reopenIfUnused(-1));
          }
        });
  }

  /** An earlier process takes the name back while this one is paused or cut off. */
  private void reopenIfLater(long endSequence) {
    scope.handleResult(
        HeartbeatReader.readLastHeartbeat(context.client().openReader(logName)),
        heartbeat -> {
          long otherEpoch = heartbeat.map(HeartbeatReader.Result::firstEpoch).orElse(0L);
          if (otherEpoch > 0 && otherEpoch < firstEpoch) {
            start();
            return;
          }
          LOG.error(
              "Another process uses this member's name, so this one owns nothing until that one stops: log={}",
              logName);
          listener.handleForeignHeartbeat();
          scope.schedule(MAX_GRACE_NANOS, () -> reopenIfUnused(endSequence));
        },
        failure ->
            scope.schedule(
                context.self().failureTimeoutNanos(), () -> reopenIfUnused(endSequence)));
  }

  /** The use of one writer. */
  private final class Session {
    final LogWriter writer;
    private final TaskScope sessionScope = scope.createChild();
    private final MessageWriter messages;
    private List<Report> sentReports = List.of();
    private boolean hasSentLeaving;
    private int pendingCount;
    private boolean isPeriodicPending;
    private boolean hasUnsentChanges;
    private boolean isTruncating;
    private boolean isCatalogBlocked;

    Session(LogWriter writer) {
      this.writer = writer;
      messages = new MessageWriter(writer, sessionScope);
    }

    void start() {
      sessionScope.handleResult(writer.waitForTermination(), this::stop, this::stop);
      // The records of earlier processes each keep a segment on the nodes.
      truncateLog(writer.getSettledEndSequence());
      sessionScope.schedulePeriodically(context.getHeartbeatIntervalNanos(), this::sendPeriodic);
      sendPeriodic();
    }

    void scheduleChanges() {
      if (!hasUnsentChanges) {
        hasUnsentChanges = true;
        sessionScope.execute(this::sendUnsentChanges);
      }
    }

    void sendCatalog() {
      if (!isCatalogBlocked) {
        isCatalogBlocked = true;
        // The requests that the coordinator sends before it receives the catalog are ignored.
        appendMessage(
            context.catalog().encodeMessage(),
            () ->
                sessionScope.schedule(
                    context.self().failureTimeoutNanos(), () -> isCatalogBlocked = false));
      }
    }

    private void stop(Throwable cause) {
      sessionScope.close();
      session = null;
      handleFailure(cause);
    }

    private void sendPeriodic() {
      checkStall();
      if (!isPeriodicPending) {
        isPeriodicPending = true;
        sendHeartbeat(listener.createHeartbeat(), this::handlePeriodicCommit);
      } else if (writer.isStorageFull()
          && writer.getStartSequence() < writer.getCommittedEndSequence()) {
        // A full node still commits truncations, which a coordinator with space sees as progress.
        truncateLog(writer.getStartSequence() + 1);
      }
    }

    private void handlePeriodicCommit() {
      isPeriodicPending = false;
      long retainedStart = writer.getCommittedEndSequence() - RETAINED_RECORD_COUNT;
      if (retainedStart - writer.getStartSequence() >= RETAINED_RECORD_COUNT) {
        truncateLog(retainedStart);
      }
      checkStall();
      long gapNanos = scope.getNanoTime() - lastTickNanos;
      lastTickNanos += gapNanos;
      graceNanos = Math.max(0, graceNanos - context.getHeartbeatIntervalNanos());
      if (isStalled) {
        isStalled = false;
        graceNanos = Math.max(graceNanos, Math.min(gapNanos, MAX_GRACE_NANOS));
        listener.handleTick(GracePhase.STARTED);
      } else {
        listener.handleTick(graceNanos > 0 ? GracePhase.CONTINUED : GracePhase.NONE);
      }
    }

    private void sendUnsentChanges() {
      if (hasUnsentChanges && pendingCount < MAX_PENDING_MESSAGE_COUNT) {
        hasUnsentChanges = false;
        Heartbeat heartbeat = listener.createHeartbeat();
        if (!sentReports.containsAll(heartbeat.reports())
            || heartbeat.member().isLeaving() != hasSentLeaving) {
          sendHeartbeat(heartbeat, () -> {});
        }
      }
    }

    private void sendHeartbeat(Heartbeat heartbeat, Runnable onCommit) {
      sentReports = heartbeat.reports();
      hasSentLeaving = heartbeat.member().isLeaving();
      appendMessage(heartbeat.encodeMessage(), onCommit);
    }

    private void appendMessage(Message message, Runnable onCommit) {
      pendingCount++;
      sessionScope.handleResult(
          messages.appendMessage(message),
          sequence -> {
            pendingCount--;
            onCommit.run();
            sendUnsentChanges();
          },
          failure -> {}); // The writer's termination follows.
    }

    private void truncateLog(long startSequence) {
      if (!isTruncating) {
        isTruncating = true;
        sessionScope.handleResult(
            writer.truncateLog(startSequence),
            result -> isTruncating = false,
            failure -> isTruncating = false);
      }
    }
  }
}
