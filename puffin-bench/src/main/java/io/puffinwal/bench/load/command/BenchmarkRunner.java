package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.generator.GroupProcess;
import io.puffinwal.bench.load.generator.LoadProcess;
import io.puffinwal.bench.load.generator.RunPlan;
import io.puffinwal.bench.load.result.MergedResults;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.result.Summary;
import io.puffinwal.bench.load.result.SummaryCalculator;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.WorkloadException;
import io.puffinwal.bench.load.workload.WorkloadFile;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** Runs this machine's part of a benchmark with any driver, and prints its result. */
public final class BenchmarkRunner {
  /** Time for the processes to build their generators once the start time is known. */
  private static final Duration START_DELAY = Duration.ofMillis(500);

  /** Connects one process to the service under test. */
  public interface DriverFactory {
    LogDriver connectDriver() throws IOException, InterruptedException;

    /** Returns the client of a member of an owner group. */
    default PuffinClient connectMember(String zone) {
      throw RunOptions.createUsageError("group.enabled needs 'puffin bench run'");
    }
  }

  /** One process's part of a run. */
  interface ProcessTask {
    void runTask(
        RunPlan plan,
        LoadProcess.Settings settings,
        ResultWriter results,
        StartTimeSource startTimeSource)
        throws IOException, InterruptedException;
  }

  interface StartTimeSource {
    Instant awaitStartTime() throws IOException;
  }

  private final CommandSpec command;
  private final RunOptions options;
  private final String driverName;
  private final ProcessTask task;
  private final boolean hasProgress;
  private final Workload workload;
  private final RunPlan plan;
  private final PrintWriter stderr;
  private @Nullable Thread progressThread;

  /** Throws a usage error if the flags or the workload are invalid. */
  public BenchmarkRunner(
      CommandSpec command, RunOptions options, String driverName, DriverFactory driverFactory) {
    this(
        command,
        options,
        driverName,
        /* hasProgress= */ true,
        (plan, settings, results, startTimeSource) -> {
          if (plan.getWorkload().group.enabled) {
            try (var process =
                new GroupProcess(plan, settings, driverFactory::connectMember, results)) {
              process.joinInitialGroup();
              process.runLoad(startTimeSource.awaitStartTime());
            }
            return;
          }
          try (LogDriver driver = driverFactory.connectDriver()) {
            boolean isFirst = settings.processIndex() == options.firstProcessIndex;
            var process =
                new LoadProcess(
                    plan,
                    settings,
                    driver,
                    results,
                    isFirst ? command.commandLine().getErr()::println : _ -> {});
            process.openLogs();
            process.runLoad(startTimeSource.awaitStartTime());
          }
        });
  }

  /** {@code hasProgress} is true if {@code task} writes its results every second. */
  BenchmarkRunner(
      CommandSpec command,
      RunOptions options,
      String driverName,
      boolean hasProgress,
      ProcessTask task) {
    this.command = command;
    this.options = options;
    this.driverName = driverName;
    this.hasProgress = hasProgress;
    this.task = task;
    stderr = command.commandLine().getErr();
    options.validateProcessFlags();
    try {
      workload = options.loadWorkload();
      plan = new RunPlan(workload, options.getProcessCount());
    } catch (WorkloadException exception) {
      throw RunOptions.createUsageError(String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the exit code. Overload is a result, but a failed verification is a failure. */
  public int runBenchmark(OutputOptions output) throws InterruptedException {
    try {
      String[] worker = options.workerArguments;
      if (worker != null) {
        runProcess(
            Integer.parseInt(worker[0]),
            worker[1],
            Path.of(worker[2]),
            WorkerProcesses::receiveStartTime);
        return ExitCodes.SUCCESS;
      }
      MergedResults results = runLocalProcesses();
      Summary summary = SummaryCalculator.calculateSummary(results);
      SummaryPrinter.printSummary(summary, results, options.htmlFile, output);
      int remoteProcessCount = options.getProcessCount() - options.localProcessCount;
      return summary.isVerified() && summary.unfinishedProcessCount() == remoteProcessCount
          ? ExitCodes.SUCCESS
          : ExitCodes.FAILURE;
    } catch (IOException exception) {
      throw SummaryPrinter.convertException(exception);
    }
  }

  private MergedResults runLocalProcesses() throws IOException, InterruptedException {
    // Machines that share a start time derive the same log names from it.
    String runId =
        Long.toString(
            options.startTime != null
                ? options.startTime.toEpochMilli()
                : ThreadLocalRandom.current().nextLong(1L << 40),
            Character.MAX_RADIX);
    Path directory =
        options.resultDirectory != null
            ? options.resultDirectory
            : Files.createTempDirectory("puffin-bench-");
    List<Integer> processIndexes =
        IntStream.range(0, options.localProcessCount)
            .mapToObj(offset -> options.firstProcessIndex + offset)
            .toList();
    List<Path> files =
        processIndexes.stream().map(index -> ResultWriter.getFile(directory, index)).toList();
    checkResultFilesAbsent(files);
    try (var workers = new WorkerProcesses()) {
      if (options.localProcessCount == 1) {
        runProcess(options.firstProcessIndex, runId, directory, () -> beginRun(files));
      } else {
        for (int processIndex : processIndexes) {
          workers.startWorker(command, processIndex, runId, directory);
        }
        workers.awaitReadiness();
        workers.sendStartTime(beginRun(files));
        workers.awaitExit();
      }
      if (progressThread != null) {
        progressThread.join(Duration.ofSeconds(1));
      }
      var results = new MergedResults();
      results.readNewLines(files);
      return results;
    } finally {
      if (progressThread != null) {
        progressThread.interrupt();
      }
      if (options.resultDirectory == null) {
        for (Path file : files) {
          Files.deleteIfExists(file);
        }
        Files.delete(directory);
      }
    }
  }

  private void checkResultFilesAbsent(List<Path> resultFiles) {
    for (Path file : resultFiles) {
      if (Files.exists(file)) {
        throw RunOptions.createUsageError(
            file + " holds an earlier result; choose another --result-directory");
      }
    }
  }

  private Instant beginRun(List<Path> resultFiles) {
    Instant startTime =
        options.startTime != null
            ? options.startTime
            : Instant.now().plus(START_DELAY).plus(workload.warmUp).truncatedTo(ChronoUnit.MILLIS);
    stderr.printf(
        "Measuring for %d s from %s, after %d s of warm-up%n",
        workload.duration.toSeconds(), startTime, workload.warmUp.toSeconds());
    if (hasProgress) {
      progressThread =
          Thread.ofPlatform()
              .name("progress")
              .daemon()
              .start(new ProgressPrinter(resultFiles, workload, startTime, stderr));
    }
    return startTime;
  }

  private void runProcess(
      int processIndex, String runId, Path directory, StartTimeSource startTimeSource)
      throws IOException, InterruptedException {
    boolean isFirst = processIndex == options.firstProcessIndex;
    var run =
        new ResultLine.RunDescription(
            runId,
            driverName,
            options.getProcessCount(),
            (int) workload.warmUp.toSeconds(),
            (int) workload.duration.toSeconds(),
            WorkloadFile.describeWorkload(workload));
    var settings =
        new LoadProcess.Settings(
            runId,
            processIndex,
            options.threadCount,
            isFirst ? options.clusterDirectory : null,
            options.keepLogs);
    try (var results = new ResultWriter(directory, new ResultLine.Header(run, processIndex))) {
      task.runTask(plan, settings, results, startTimeSource);
    }
  }
}
