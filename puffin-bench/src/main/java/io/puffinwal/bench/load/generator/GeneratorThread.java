package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogOwner;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.ResultLine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Generates the load of a fixed set of logs on one thread. The set has a slot for each log that the
 * process owns at any time; an arrival for a log that is owned elsewhere at that time is skipped,
 * because that owner draws arrivals of its own.
 */
final class GeneratorThread implements Runnable {
  /** Bounds each kind of work per iteration, so that neither starves the other under overload. */
  private static final int MAX_BATCH_SIZE = 1024;

  private static final int MAX_BULK_BATCH_SIZE = 16;

  /** The longest delay of a truncation or of the bookkeeping for an acknowledgement. */
  private static final long MAX_SLEEP_NANOS = Duration.ofMillis(5).toNanos();

  private final ThreadContext thread;
  private final int[] logIndexes;
  private final @Nullable OwnedLog[] logsBySlot;
  private final List<OwnedLog> allLogs = new ArrayList<>();
  private final Map<Integer, Queue<Move>> outgoingMoves = new HashMap<>();
  private final long startNanos;

  /** {@code logIndexes} is sorted, and {@code initialWriters} holds the logs owned at the start. */
  GeneratorThread(
      RunContext run,
      int threadIndex,
      int[] logIndexes,
      Map<Integer, LogOwner> initialWriters,
      long startNanos) {
    thread = new ThreadContext(run, threadIndex);
    this.logIndexes = logIndexes;
    this.startNanos = startNanos;
    logsBySlot = new OwnedLog[logIndexes.length];
    for (Move move : run.plan().getMoves()) {
      int slot = Arrays.binarySearch(logIndexes, move.logIndex());
      if (slot >= 0 && move.fromProcess() == run.processIndex()) {
        outgoingMoves.computeIfAbsent(slot, _ -> new ArrayDeque<>()).add(move);
        thread.loop.scheduleTask(move.releaseNanos(), () -> releaseLog(slot, move));
      }
    }
    for (int slot = 0; slot < logIndexes.length; slot++) {
      LogOwner writer = initialWriters.get(logIndexes[slot]);
      if (writer != null) {
        OwnedLog log = createLog(slot);
        log.attachInitialSession(new WriterSession(logIndexes[slot], writer));
        acquireLog(slot, log);
      }
    }
    // Created in advance, because a mass takeover's thousands would delay the due arrivals.
    for (Move move : run.plan().getMoves()) {
      int slot = Arrays.binarySearch(logIndexes, move.logIndex());
      if (slot >= 0 && move.toProcess() == run.processIndex()) {
        OwnedLog log = createLog(slot);
        thread.loop.scheduleTask(move.releaseNanos(), () -> acquireLog(slot, log));
        log.scheduleTakeover(move);
      }
    }
  }

  /** Creates the slot's next period of ownership. */
  private OwnedLog createLog(int slot) {
    Queue<Move> moves = outgoingMoves.get(slot);
    return new OwnedLog(thread, logIndexes[slot], moves == null ? null : moves.poll());
  }

  private void acquireLog(int slot, OwnedLog log) {
    logsBySlot[slot] = log;
    allLogs.add(log);
  }

  private void releaseLog(int slot, Move move) {
    Objects.requireNonNull(logsBySlot[slot]).releaseLog(move);
    logsBySlot[slot] = null;
  }

  @Override
  public void run() {
    thread.loop.attachCurrentThread();
    double[] rates =
        Arrays.stream(logIndexes)
            .mapToDouble(
                logIndex -> thread.workload.closedLoop ? 0 : thread.run.plan().getRate(logIndex))
            .toArray();
    var arrivals =
        new ArrivalSchedule(
            rates, new RateProfile(thread.workload), thread.random, startNanos, thread.endNanos);
    if (thread.workload.closedLoop) {
      thread.loop.scheduleTask(startNanos, () -> allLogs.forEach(OwnedLog::fillWindow));
    }
    generateLoad(arrivals);
    drainLogs(arrivals);
    allLogs.forEach(OwnedLog::finishLog);
    thread
        .run
        .results()
        .addLine(new ResultLine.LogCounts(allLogs.stream().map(OwnedLog::getLogCount).toList()));
    thread.unmovedRecords.failPendingRecords();
    thread.movedRecords.failPendingRecords();
    thread.bulkRecords.failPendingRecords();
  }

  private void generateLoad(ArrivalSchedule arrivals) {
    var truncator = new Truncator(thread, logsBySlot.length, slot -> logsBySlot[slot], startNanos);
    long nowNanos = thread.getNanos();
    while (nowNanos < thread.endNanos
        || Math.min(arrivals.getNextNanos(), thread.loop.getNextTimerNanos()) < thread.endNanos) {
      truncator.truncateDueLogs(Math.min(nowNanos, thread.endNanos));
      runIteration(arrivals, nowNanos);
      nowNanos = thread.getNanos();
    }
  }

  private void drainLogs(ArrivalSchedule arrivals) {
    long deadlineNanos = thread.getNanos() + thread.workload.drainTimeout.toNanos();
    for (OwnedLog log : allLogs) {
      // A released log is waited for too: a late acknowledgement there could be a violation.
      while (!log.isIdle() && thread.getNanos() < deadlineNanos) {
        runIteration(arrivals, thread.getNanos());
      }
    }
  }

  private void runIteration(ArrivalSchedule arrivals, long nowNanos) {
    if (arrivals.getNextNanos() <= nowNanos) {
      thread.buffer.recordLatency(Latency.SCHEDULER_DELAY, arrivals.getNextNanos(), nowNanos);
    }
    // Acknowledgements come first, so that arrivals see the window space that they free.
    thread.pendingAppends.handleCompletions();
    boolean inboxEmpty = thread.loop.runSubmittedTasks(MAX_BULK_BATCH_SIZE);
    if (runDueEvents(arrivals, nowNanos)
        && thread.loop.runBulkTasks(MAX_BULK_BATCH_SIZE)
        && inboxEmpty) {
      // Arrivals share a wake-up, which costs more CPU than a record. Their latency includes the
      // resulting delay.
      long arrivalNanos =
          Math.max(arrivals.getNextNanos(), nowNanos + thread.workload.schedulerInterval.toNanos());
      long wakeNanos =
          Math.min(
              Math.min(arrivalNanos, thread.loop.getNextTimerNanos()), nowNanos + MAX_SLEEP_NANOS);
      if (thread.loop.runSubmittedTasks(MAX_BULK_BATCH_SIZE)) {
        LockSupport.parkNanos(wakeNanos - recordBusyTime(nowNanos));
        return;
      }
    }
    recordBusyTime(nowNanos);
  }

  /** Returns the current time. */
  private long recordBusyTime(long iterationStartNanos) {
    long nowNanos = thread.getNanos();
    thread.buffer.addCount(
        Counter.GENERATOR_BUSY_NANOS, iterationStartNanos, nowNanos - iterationStartNanos);
    return nowNanos;
  }

  /** Runs arrivals and timers in time order, and returns true if none is left that is due. */
  private boolean runDueEvents(ArrivalSchedule arrivals, long nowNanos) {
    for (int count = 0; count < MAX_BATCH_SIZE; count++) {
      long arrivalNanos = arrivals.getNextNanos();
      long timerNanos = thread.loop.getNextTimerNanos();
      if (Math.min(arrivalNanos, timerNanos) > nowNanos) {
        return true;
      }
      if (timerNanos <= arrivalNanos) {
        thread.loop.runNextTimer();
      } else {
        OwnedLog log = logsBySlot[arrivals.takeArrival()];
        if (log != null) {
          log.scheduleRecord(arrivalNanos);
        }
      }
    }
    return false;
  }

  /** Returns the logs that the process owns at the end. Call after the thread has ended. */
  List<OwnedLog> getFinalLogs() {
    return allLogs.stream().filter(log -> !log.isReleased()).toList();
  }
}
