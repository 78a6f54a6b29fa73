package io.puffinwal.simulation.workload;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ClientMetrics;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One application process with a production client. Its calls must be made while it runs. */
public final class SimulatedClient {
  final Scheduler scheduler;
  final Oracle oracle;
  private final SimulatedProcess process;
  private final PuffinClient client;
  private final ApplicationBugs bugs;
  private final List<SimulatedWriter> writers = new ArrayList<>();
  private final List<RecordStream> streams = new ArrayList<>();
  private final List<SimulatedConsumer> consumers = new ArrayList<>();
  private final Set<Operation<?>> pendingOperations = new LinkedHashSet<>();
  private boolean isClosed;

  public SimulatedClient(
      Scheduler scheduler, Oracle oracle, SimulatedProcess process, PuffinClient client) {
    this.scheduler = scheduler;
    this.oracle = oracle;
    this.process = process;
    this.client = client;
    bugs = new ApplicationBugs(scheduler, process);
  }

  public ApplicationBugs getBugs() {
    return bugs;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public ClientMetrics getMetrics() {
    return client.getMetrics();
  }

  /** Returns the writers that have not terminated. */
  public List<SimulatedWriter> listWriters() {
    writers.removeIf(SimulatedWriter::isTerminated);
    return writers;
  }

  /** Returns the replays and subscriptions that have not ended. */
  public List<RecordStream> listStreams() {
    streams.removeIf(RecordStream::isDone);
    return streams;
  }

  /** Returns the calls, appends and streams excepted, that have no result yet. */
  public Set<Operation<?>> listPendingOperations() {
    return pendingOperations;
  }

  /** Opens the log at {@code epoch}, or at an automatic epoch if that is 0. */
  public Operation<SimulatedWriter> openWriter(LogHistory log, long epoch) {
    LogHistory.Bounds before = log.getBounds();
    return trackCall(
        "open " + log.getName() + " epoch=" + epoch,
        epoch == 0 ? client.openWriter(log.getName()) : client.openWriter(log.getName(), epoch),
        writer -> {
          if (epoch != 0 && writer.getEpoch() != epoch) {
            scheduler.reportViolation(
                Invariant.SINGLE_OWNER, "Opened at another epoch than " + epoch);
          }
          return registerWriter(log, before, writer);
        },
        failure -> {
          oracle.countPathIf(failure instanceof FencedException, RarePath.OPEN_FENCED);
          oracle.countPathIf(failure instanceof UnavailableException, RarePath.OPEN_TIMED_OUT);
          return failure instanceof FencedException;
        });
  }

  SimulatedWriter registerWriter(LogHistory log, LogHistory.Bounds before, LogWriter writer) {
    log.checkOpen(
        before, writer.getEpoch(), writer.getStartSequence(), writer.getSettledEndSequence());
    writers.add(new SimulatedWriter(this, log, writer));
    return writers.getLast();
  }

  public SimulatedStandby openStandby(LogHistory log, long startSequence) {
    return new SimulatedStandby(this, client, log, startSequence);
  }

  public Operation<LogRange> getRange(LogHistory log) {
    LogHistory.Bounds before = log.getBounds();
    return trackCall(
        "range " + log.getName(),
        client.openReader(log.getName()).getRange(),
        range -> {
          log.checkRange(before, range);
          return range;
        },
        failure -> checkReadFailure(log, before, -1, failure));
  }

  public Operation<LogDescription> describeLog(LogHistory log) {
    LogHistory.Bounds before = log.getBounds();
    return trackCall(
        "describe " + log.getName(),
        client.describeLog(log.getName()),
        description -> {
          log.checkRange(before, description.range());
          return description;
        },
        failure -> checkReadFailure(log, before, -1, failure));
  }

  public Operation<List<LogRecord>> readRecords(
      LogHistory log, long startSequence, long endSequence, int maxBytes) {
    LogHistory.Bounds before = log.getBounds();
    return trackCall(
        "read " + log.getName() + " [" + startSequence + "," + endSequence + ")",
        client.openReader(log.getName()).readRecords(startSequence, endSequence, maxBytes),
        records -> {
          oracle.countPathIf(!records.isEmpty(), RarePath.RECORD_READ);
          log.checkRecords(startSequence, records);
          if (!records.isEmpty()) {
            log.checkNotTruncated(before, startSequence);
          }
          if (records.isEmpty() && startSequence < endSequence) {
            log.checkEndOfLog(before, startSequence);
          }
          if (exceedsRange(records, endSequence)) {
            scheduler.reportViolation(Invariant.SEQUENCE_ORDER, "A page exceeds its range");
          }
          return records;
        },
        failure -> checkReadFailure(log, before, startSequence, failure));
  }

  /** Only the last batch of a page may extend beyond {@code endSequence}. */
  static boolean exceedsRange(List<LogRecord> page, long endSequence) {
    return !page.isEmpty()
        && Math.max(
                page.getFirst().sequence(), page.getLast().sequence() - page.getLast().batchIndex())
            >= endSequence;
  }

  public Operation<Long> findSequence(LogHistory log, long timeMillis) {
    LogHistory.Bounds before = log.getBounds();
    return trackCall(
        "find " + log.getName() + " time=" + timeMillis,
        client.openReader(log.getName()).findSequence(Instant.ofEpochMilli(timeMillis)),
        sequence -> {
          log.checkFoundSequence(before, timeMillis, sequence);
          return sequence;
        },
        failure -> checkReadFailure(log, before, -1, failure));
  }

  public RecordStream replayRecords(LogHistory log, long startSequence, long endSequence) {
    RecordStream stream = new RecordStream(this, log, startSequence, endSequence, false);
    streams.add(stream);
    client.openReader(log.getName()).replayRecords(startSequence, endSequence).subscribe(stream);
    return stream;
  }

  public RecordStream tailRecords(LogHistory log, long startSequence) {
    return startTail(log, startSequence, LogReader::tailRecords);
  }

  public RecordStream tailCoalescedRecords(LogHistory log, long startSequence) {
    return startTail(log, startSequence, LogReader::tailCoalescedRecords);
  }

  private RecordStream startTail(
      LogHistory log,
      long startSequence,
      BiFunction<LogReader, Long, Flow.Publisher<List<LogRecord>>> createPublisher) {
    RecordStream stream = new RecordStream(this, log, startSequence, Long.MAX_VALUE, true);
    streams.add(stream);
    createPublisher.apply(client.openReader(log.getName()), startSequence).subscribe(stream);
    return stream;
  }

  public Operation<AppendOutcome> resolveAppend(AppendHistory append) {
    LogHistory log = append.getLog();
    LogHistory.Bounds before = log.getBounds();
    return trackCall(
        "resolve " + append,
        client.resolveAppend(log.getName(), append.getEpoch(), append.getSequence()),
        outcome -> {
          oracle.countPath(
              outcome == AppendOutcome.COMMITTED
                  ? RarePath.RESOLVED_COMMITTED
                  : RarePath.RESOLVED_ABSENT);
          log.checkOutcome(append, outcome);
          return outcome;
        },
        failure -> {
          if (failure instanceof OutcomeUnknownException) {
            log.checkUndecided(before, append);
          }
          return failure instanceof OutcomeUnknownException
              || (failure instanceof OutcomeExpiredException && log.mayHaveExpired(append));
        });
  }

  public Operation<List<String>> listLogs() {
    Map<LogHistory, LogHistory.Bounds> beforeByLog = new LinkedHashMap<>();
    oracle.listLogs().forEach(log -> beforeByLog.put(log, log.getBounds()));
    return trackCall(
        "list",
        client.listLogs(""),
        names -> {
          beforeByLog.forEach(
              (log, before) -> {
                if (!names.contains(log.getName())) {
                  log.checkNotFound(before);
                }
              });
          return names;
        },
        failure -> false);
  }

  /** Returns the consumers that have not stopped. */
  public List<SimulatedConsumer> listConsumers() {
    consumers.removeIf(SimulatedConsumer::isStopped);
    return consumers;
  }

  public Operation<SimulatedConsumer> openConsumer(
      ConsumerHistory history, Consumer<SimulatedConsumer> onOpened) {
    ConsumerInfo info = history.getInfo();
    ConsumerHistory.Call call = history.startCall();
    return trackCall(
        "open " + info,
        client.openConsumer(info.name(), info.logPrefix()),
        opened -> {
          var consumer = new SimulatedConsumer(this, opened, call.finishOpen());
          consumers.add(consumer);
          onOpened.accept(consumer);
          return consumer;
        },
        failure -> failure instanceof ConsumerNotFoundException && call.overlapsDrop());
  }

  public Operation<ConsumerInfo> dropConsumer(ConsumerHistory history) {
    ConsumerHistory.Call call = history.startDrop();
    return trackCall(
        "drop " + history.getInfo(),
        client.dropConsumer(history.getInfo().name()),
        result -> {
          call.finishDrop(/* isAcknowledged= */ true);
          call.finishEarlierExpiries();
          return history.getInfo();
        },
        failure -> {
          call.finishDrop(/* isAcknowledged= */ false);
          if (failure instanceof ConsumerNotFoundException) {
            call.finishEarlierExpiries();
          }
          return failure instanceof ConsumerNotFoundException;
        });
  }

  public Operation<List<ConsumerCursor>> listConsumerCursors(ConsumerHistory history) {
    ConsumerHistory.Call call = history.startCall();
    return trackCall(
        "list cursors " + history.getInfo(),
        client.listConsumerCursors(history.getInfo().name()),
        cursors -> {
          call.checkCursors(cursors);
          return cursors;
        },
        failure -> failure instanceof ConsumerNotFoundException && call.mayBeUnregistered());
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void close() {
    scheduler.writeTrace(process, "closes its client");
    isClosed = true;
    client.close();
  }

  /** Checks a failure that is specific to reads, and returns false for any other. */
  boolean checkReadFailure(
      LogHistory log, LogHistory.Bounds before, long sequence, Throwable failure) {
    if (failure instanceof TruncatedException truncated && sequence >= 0) {
      log.checkTruncated(sequence, truncated.getStartSequence());
      return true;
    }
    if (failure instanceof LogNotFoundException) {
      log.checkNotFound(before);
      return true;
    }
    return failure instanceof ClosedException
        && failure.toString().contains("may have lost the record before the read's start")
        && oracle.isReadStartAmbiguous(before, sequence);
  }

  /** Reports a failure that the API does not allow for every operation. */
  void checkGeneralFailure(String description, Throwable failure) {
    if (!(failure instanceof UnavailableException)
        && !(failure instanceof ClosedException && isClosed)) {
      scheduler.reportViolation(
          Invariant.NO_UNEXPECTED_ERROR, process + " " + description + ": " + failure, failure);
    }
  }

  /**
   * Checks the result of {@code future} with {@code checkValue}, or its failure with {@code
   * checkFailure}, which returns true if that failure is specific to the operation.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback reports its own exceptions.
  <R extends @Nullable Object, T> Operation<T> trackCall(
      String description,
      CompletableFuture<R> future,
      Function<R, T> checkValue,
      Predicate<Throwable> checkFailure) {
    scheduler.writeTrace(process, "calls", description);
    Operation<T> operation = new Operation<>(description);
    pendingOperations.add(operation);
    future.whenComplete(
        (value, failure) ->
            runCallback(
                () -> {
                  pendingOperations.remove(operation);
                  if (failure == null) {
                    operation.complete(checkValue.apply(value));
                  } else {
                    Throwable cause =
                        failure instanceof CompletionException
                            ? Objects.requireNonNull(failure.getCause())
                            : failure;
                    if (!checkFailure.test(cause)) {
                      checkGeneralFailure(description, cause);
                    }
                    operation.fail(cause);
                  }
                  scheduler.writeTrace(process, "finishes", operation);
                }));
    return operation;
  }

  /** Runs a callback whose exception the client would swallow. */
  void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException e) {
      scheduler.reportViolation(Invariant.NO_UNEXPECTED_ERROR, "Callback failed: " + e, e);
    }
  }
}
