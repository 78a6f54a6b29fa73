package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.driver.LogOwner;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One process's part of a run: {@link #openLogs}, then {@link #runLoad}. Not thread-safe. */
public final class LoadProcess {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int RECORDS_PER_SECOND_PER_THREAD = 100_000;
  private static final int BULK_CONCURRENCY = 512;

  /** The initial opens of all processes queue at the service together, on cold JVMs. */
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(2);

  /** Lets the acknowledgements of a second arrive before that second is written. */
  private static final long FLUSH_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  /** Lets tailing readers in other processes finish before their logs are deleted. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(10);

  /**
   * How this process takes part in the run.
   *
   * @param threadCount generator threads, or 0 to choose by rate
   * @param clusterDirectory that of a local cluster whose CPU time and disk writes this process
   *     reports
   */
  public record Settings(
      String runId,
      int processIndex,
      int threadCount,
      @Nullable Path clusterDirectory,
      boolean keepLogs) {}

  private final RunPlan plan;
  private final Workload workload;
  private final Settings settings;
  private final LogDriver driver;
  private final ResultWriter results;
  private final Consumer<String> statusPrinter;
  private final RunContext.LogNames logNames;
  private final BulkOperation bulk;
  private final Map<Integer, LogOwner> initialWriters = new ConcurrentHashMap<>();

  public LoadProcess(
      RunPlan plan,
      Settings settings,
      LogDriver driver,
      ResultWriter results,
      Consumer<String> statusPrinter) {
    this.plan = plan;
    this.settings = settings;
    this.driver = driver;
    this.results = results;
    this.statusPrinter = statusPrinter;
    workload = plan.getWorkload();
    logNames = new RunContext.LogNames(settings.runId());
    bulk = new BulkOperation(BULK_CONCURRENCY, workload.drainTimeout);
  }

  /** Creates the logs that this process owns at the start. */
  public void openLogs() throws IOException, InterruptedException {
    List<Integer> logs =
        IntStream.range(0, workload.logs)
            .filter(logIndex -> plan.getInitialOwner(logIndex) == settings.processIndex())
            .boxed()
            .toList();
    if (plan.hasStandbys() && logs.isEmpty()) {
      driver.prepareTakeovers("bench-scratch-" + settings.processIndex() + "-").join();
    }
    statusPrinter.accept("Opening %,d logs".formatted(workload.logs));
    long startNanoTime = System.nanoTime();
    var firstFailure = new AtomicReference<IOException>();
    new BulkOperation(BULK_CONCURRENCY, OPEN_TIMEOUT)
        .applyToAll(
            logs,
            logIndex ->
                firstFailure.get() != null
                    ? CompletableFuture.completedFuture(null)
                    : driver
                        .openWriter(logNames.getName(logIndex))
                        .thenAccept(writer -> initialWriters.put(logIndex, writer)),
            (logIndex, cause) ->
                firstFailure.compareAndSet(
                    null,
                    new IOException(
                        "Cannot open log %s: %s".formatted(logNames.getName(logIndex), cause),
                        cause)));
    if (firstFailure.get() != null) {
      throw firstFailure.get();
    }
    results
        .getThreadBuffer()
        .recordLatency(Latency.INITIAL_OPEN, 0, System.nanoTime() - startNanoTime);
  }

  /** Runs the warm-up before {@code startTime} and the measured load from it, then verifies. */
  public void runLoad(Instant startTime) throws IOException, InterruptedException {
    var context =
        new RunContext(
            plan,
            settings.processIndex(),
            logNames,
            driver,
            results,
            new PayloadCodec(settings.runId()),
            new RunClock(startTime));
    if (context.clock().getNanos() > 0) {
      results.addLine(
          new ResultLine.Message(
              false,
              "process %d began %d ms after the start time, and its latencies include that delay; choose a later --start-time"
                  .formatted(settings.processIndex(), context.clock().getNanos() / 1_000_000)));
    }
    results.addLine(new ResultLine.Start(startTime.toEpochMilli()));
    results.flushResults();
    List<GeneratorThread> generators = createGenerators(context);
    if (context.clock().getNanos() < -2 * NANOS_PER_SECOND) {
      // Otherwise the first young collection copies the state of every log, at any time of the run.
      System.gc();
    }
    Queue<TailingReader> readers = new ConcurrentLinkedQueue<>();
    try {
      runGenerators(context, generators, readers);
      results.flushResults();
      if (plan.getLossNanos(settings.processIndex()) == Long.MAX_VALUE) {
        finishLogs(
            context,
            generators.stream().flatMap(generator -> generator.getFinalLogs().stream()).toList(),
            List.copyOf(readers));
      }
    } finally {
      readers.forEach(TailingReader::stopReading);
    }
    results.finishResults();
  }

  private List<GeneratorThread> createGenerators(RunContext context) {
    IntStream incomingLogs =
        plan.getMoves().stream()
            .filter(move -> move.toProcess() == settings.processIndex())
            .mapToInt(Move::logIndex);
    int[] logs =
        IntStream.concat(initialWriters.keySet().stream().mapToInt(Integer::intValue), incomingLogs)
            .distinct()
            .sorted()
            .toArray();
    double peakRate =
        Arrays.stream(logs).mapToDouble(plan::getRate).sum()
            * new RateProfile(workload).getPeakFactor();
    int threadCount =
        settings.threadCount() > 0
            ? settings.threadCount()
            : Math.max(1, (int) Math.ceil(peakRate / RECORDS_PER_SECOND_PER_THREAD));
    // A process that is late for the warm-up shortens it.
    long startNanos = Math.min(0, Math.max(-workload.warmUp.toNanos(), context.clock().getNanos()));
    List<GeneratorThread> generators = new ArrayList<>();
    for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
      int[] threadLogs =
          IntStream.iterate(
                  threadIndex,
                  position -> position < logs.length,
                  position -> position + threadCount)
              .map(position -> logs[position])
              .toArray();
      generators.add(
          new GeneratorThread(context, threadIndex, threadLogs, initialWriters, startNanos));
    }
    return generators;
  }

  private void runGenerators(
      RunContext context, List<GeneratorThread> generators, Queue<TailingReader> readers)
      throws IOException, InterruptedException {
    List<FutureTask<Void>> tasks =
        generators.stream().map(generator -> new FutureTask<Void>(generator, null)).toList();
    Thread.Builder builder = Thread.ofPlatform().name("generator-", 0).daemon();
    var sampler =
        new ResourceSampler(
            tasks.stream().map(builder::start).toList(), driver, settings.clusterDirectory());
    // By the start of the warm-up, the other processes have created their logs.
    context.clock().sleepUntil(-workload.warmUp.toNanos());
    boolean isTailing = false;
    long secondNanos = -workload.warmUp.toNanos();
    // The sample at the end of the last second is due even if the generators have ended by then.
    while (secondNanos <= workload.duration.toNanos()
        || !tasks.stream().allMatch(FutureTask::isDone)) {
      context.clock().sleepUntil(secondNanos);
      sampler.sampleResources(results.getThreadBuffer(), secondNanos - 1);
      if (!isTailing && secondNanos >= plan.getActivationNanos(settings.processIndex())) {
        isTailing = true;
        startReaders(context, readers);
      }
      if (secondNanos >= plan.getLossNanos(settings.processIndex())) {
        readers.forEach(TailingReader::stopReading);
      }
      context.clock().sleepUntil(secondNanos + FLUSH_DELAY_NANOS);
      results.flushResults();
      secondNanos += NANOS_PER_SECOND;
    }
    for (FutureTask<Void> task : tasks) {
      try {
        task.get();
      } catch (ExecutionException exception) {
        throw new IllegalStateException(
            "A generator thread failed: " + exception.getCause(), exception);
      }
    }
  }

  /** A process that joins during the run tails from each log's current end. */
  private void startReaders(RunContext context, Queue<TailingReader> readers) {
    int process = settings.processIndex();
    for (int logIndex :
        IntStream.range(0, workload.logs).filter(log -> plan.isTailedBy(log, process)).toArray()) {
      CompletableFuture<Long> startSequence =
          plan.getActivationNanos(process) == Long.MIN_VALUE
              ? CompletableFuture.completedFuture(0L)
              : driver
                  .getRange(context.getLogName(logIndex))
                  .thenApply(LogDriver.SequenceRange::endExclusive);
      var _ =
          startSequence
              .thenAccept(sequence -> readers.add(new TailingReader(context, logIndex, sequence)))
              .exceptionally(
                  cause -> {
                    context.reportFailure(Counter.UNVERIFIED_LOGS, "tailing", logIndex, cause);
                    return null;
                  });
    }
  }

  private void finishLogs(RunContext context, List<OwnedLog> logs, List<TailingReader> readers)
      throws IOException, InterruptedException {
    statusPrinter.accept("Verifying");
    bulk.applyToAll(
        logs.stream().map(OwnedLog::getSession).filter(Objects::nonNull).toList(),
        session -> session.writer.closeWriter(),
        (session, cause) ->
            context.reportFailure(Counter.OPERATION_FAILURES, "close", session.logIndex, cause));
    bulk.applyToAll(
        readers,
        TailingReader::catchUpWithLog,
        (reader, cause) ->
            context.reportFailure(Counter.UNVERIFIED_LOGS, "tailing", reader.getLogIndex(), cause));
    readers.forEach(TailingReader::stopReading);

    long checkStartNanos = context.clock().getNanos();
    new BulkOperation(workload.finalCheck.concurrency, workload.finalCheck.timeout)
        .applyToAll(
            logs.stream().filter(log -> plan.isChecked(log.getLogIndex())).toList(),
            log -> FinalCheck.checkLog(context, log),
            (log, cause) ->
                context.reportFailure(
                    Counter.UNVERIFIED_LOGS, "final check", log.getLogIndex(), cause));
    results
        .getThreadBuffer()
        .recordLatency(Latency.FINAL_CHECK, checkStartNanos, context.clock().getNanos());
    results.flushResults();

    // A process that found a violation keeps its logs for inspection.
    if (!settings.keepLogs() && !results.hasViolations()) {
      if (plan.getProcessCount() > 1 && workload.tailing.logFraction > 0) {
        context.clock().sleepUntil(checkStartNanos + DELETION_DELAY.toNanos());
      }
      statusPrinter.accept("Deleting the logs");
      bulk.applyToAll(
          logs,
          log -> driver.deleteLog(context.getLogName(log.getLogIndex())),
          (log, cause) ->
              context.reportFailure(
                  Counter.OPERATION_FAILURES, "deletion", log.getLogIndex(), cause));
    }
  }
}
