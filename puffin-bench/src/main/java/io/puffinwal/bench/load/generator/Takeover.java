package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.driver.LogOwner;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.workload.Workload.Replay;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Opens and replays a log as its new owner, and times each step. Confined to one thread. */
final class Takeover {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private final ThreadContext thread;
  private final OwnedLog log;
  private final Move move;
  private final Latency writableLatency;
  private final Latency firstAppendLatency;
  private boolean opened;
  private boolean replaying;
  private boolean appended;

  /** Schedules the open for {@code move.openNanos()}. */
  Takeover(ThreadContext thread, OwnedLog log, Move move) {
    this.thread = thread;
    this.log = log;
    this.move = move;
    boolean mass = move.kind() == Move.Kind.MASS;
    writableLatency = mass ? Latency.MASS_TAKEOVER : Latency.TAKEOVER;
    firstAppendLatency = mass ? Latency.MASS_TAKEOVER_FIRST_APPEND : Latency.TAKEOVER_FIRST_APPEND;
    if (thread.run.plan().hasStandbys()) {
      thread.loop.scheduleBulkTask(
          thread.run.plan().getStandbyNanos(move.logIndex()), this::startStandby);
    } else {
      thread.loop.scheduleBulkTask(move.openNanos(), this::openWithoutStandby);
    }
  }

  private void openWithoutStandby() {
    openLog(thread, log, this::handleOpened);
  }

  private void startStandby() {
    thread.loop.handleCompletion(
        thread.run.driver().getRange(thread.run.getLogName(move.logIndex())),
        range -> followLog(range.startInclusive()),
        _ -> handleStandbyFailure());
  }

  /** The processes have no channel, so the release counts as confirmed at the open time. */
  private void followLog(long startSequence) {
    var verifier = new RecordVerifier(thread.run, move.logIndex(), startSequence);
    LogDriver.Standby standby =
        thread
            .run
            .driver()
            .openStandby(
                thread.run.getLogName(move.logIndex()),
                startSequence,
                verifier.createSink((_, _) -> {}));
    var release = new CompletableFuture<Boolean>();
    thread.loop.scheduleBulkTask(
        move.releaseNanos(),
        () ->
            thread.loop.handleCompletion(
                standby.takeOverLog(release),
                writer -> handleHandedOver(writer, verifier),
                _ -> handleStandbyFailure()));
    thread.loop.scheduleBulkTask(move.openNanos(), () -> release.complete(true));
  }

  private void handleHandedOver(LogOwner writer, RecordVerifier verifier) {
    verifier.finishRange(
        writer.getRecoveredRange().endExclusive(),
        Counter.REPLAYED_RECORDS,
        Counter.REPLAYED_BYTES);
    opened = true;
    thread.buffer.recordLatency(writableLatency, move.openNanos(), thread.getNanos());
    log.attachSession(startSession(thread, move.logIndex(), writer), true);
  }

  /** Usually the owner has truncated the log before the standby caught up. */
  private void handleStandbyFailure() {
    thread.run.addCount(Counter.FAILED_STANDBYS, 1);
    thread.loop.scheduleBulkTask(move.openNanos(), this::openWithoutStandby);
  }

  private static WriterSession startSession(ThreadContext thread, int logIndex, LogOwner writer) {
    var session = new WriterSession(logIndex, writer);
    thread.run.results().addLine(session.describeOwnership());
    return session;
  }

  /** Replaces a writer that failed although no takeover was due, as an application would. */
  static void reopenLog(ThreadContext thread, OwnedLog log) {
    retryOpen(thread, log, session -> log.attachSession(session, false));
  }

  private static void retryOpen(
      ThreadContext thread, OwnedLog log, Consumer<WriterSession> handler) {
    thread.loop.scheduleTask(
        thread.getNanos() + RETRY_DELAY_NANOS,
        () -> {
          if (!log.isFencingExpected()) {
            openLog(thread, log, handler);
          }
        });
  }

  private static void openLog(ThreadContext thread, OwnedLog log, Consumer<WriterSession> handler) {
    int logIndex = log.getLogIndex();
    thread.loop.handleCompletion(
        thread.run.driver().openWriter(thread.run.getLogName(logIndex)),
        writer -> handler.accept(startSession(thread, logIndex, writer)),
        failure -> {
          thread.run.reportFailure(Counter.OPERATION_FAILURES, "open", logIndex, failure);
          retryOpen(thread, log, handler);
        });
  }

  private void handleOpened(WriterSession session) {
    opened = true;
    thread.buffer.recordLatency(writableLatency, move.openNanos(), thread.getNanos());
    if (move.replay() != Replay.BEFORE_APPEND) {
      log.attachSession(session, true);
    }
    if (move.replay() != Replay.NONE) {
      replaying = true;
      thread.loop.scheduleBulkTask(move.replayNanos(), () -> replayLog(session));
    }
  }

  private void replayLog(WriterSession session) {
    long startNanos = thread.getNanos();
    thread.loop.handleCompletion(
        RecordVerifier.verifyRange(
            thread.run,
            session.logIndex,
            session.writer.getRecoveredRange(),
            sink ->
                thread
                    .run
                    .driver()
                    .readRecoveredRange(
                        thread.run.getLogName(session.logIndex), session.writer, sink),
            Counter.REPLAYED_RECORDS,
            Counter.REPLAYED_BYTES,
            (_, _) -> {}),
        _ -> {
          thread.buffer.recordLatency(Latency.REPLAY, startNanos, thread.getNanos());
          finishReplay(session);
        },
        failure -> {
          thread.buffer.recordInfiniteLatency(Latency.REPLAY, startNanos, 1);
          thread.run.reportFailure(Counter.OPERATION_FAILURES, "replay", session.logIndex, failure);
          finishReplay(session);
        });
  }

  private void finishReplay(WriterSession session) {
    replaying = false;
    if (move.replay() == Replay.BEFORE_APPEND) {
      log.attachSession(session, true);
    }
  }

  void recordFirstAppend(long ackedNanos) {
    if (!appended) {
      appended = true;
      thread.buffer.recordLatency(firstAppendLatency, move.openNanos(), ackedNanos);
    }
  }

  /** Returns true once the log is open and replayed. */
  boolean isFinished() {
    return opened && !replaying;
  }

  /** Gives infinite latency to the steps that never finished. */
  void abandonTakeover() {
    if (!opened) {
      thread.buffer.recordInfiniteLatency(writableLatency, move.openNanos(), 1);
    }
    if (replaying) {
      thread.buffer.recordInfiniteLatency(Latency.REPLAY, move.openNanos(), 1);
    }
    if (!appended) {
      thread.buffer.recordInfiniteLatency(firstAppendLatency, move.openNanos(), 1);
    }
  }
}
