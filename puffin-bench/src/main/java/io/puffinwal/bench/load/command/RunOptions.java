package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.WorkloadFile;
import io.puffinwal.bench.load.workload.WorkloadValidator;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.UnitConverters;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The flags of a benchmark run that are the same for every driver. */
public final class RunOptions {
  static final String WORKER_FLAG = "--worker";

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description = "Workload file. The flags below override it.")
  @Nullable Path workloadFile;

  @Option(names = "--logs", paramLabel = "COUNT", description = "Number of logs. Default: 40000.")
  @Nullable Integer logCount;

  @Option(
      names = "--rate",
      paramLabel = "COUNT",
      description = "Records per second over all processes. Default: 200000.")
  @Nullable Integer rate;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      description = "Length of the measured interval. Default: 20s.")
  @Nullable Duration duration;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      description = "Load before the measured interval, reported separately. Default: 5s.")
  @Nullable Duration warmUp;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a workload key, such as tailing.logFraction=0.25. Repeatable.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--processes",
      paramLabel = "COUNT",
      description = "Writer processes on this machine. Default: 1.")
  int localProcessCount = 1;

  @Option(
      names = "--process-count",
      paramLabel = "COUNT",
      description = "Writer processes on all machines. Default: --processes.")
  @Nullable Integer processCount;

  @Option(
      names = "--process-index",
      paramLabel = "INDEX",
      description = "Index of this machine's first process. Default: 0.")
  int firstProcessIndex = 0;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      converter = StartTimeConverter.class,
      description =
          "Start of the measured interval, in Unix seconds or ISO 8601. The same on every machine.")
  @Nullable Instant startTime;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "Generator threads per process. Default: one per 100,000 records/s.")
  int threadCount = 0;

  @Option(
      names = "--result-directory",
      paramLabel = "DIRECTORY",
      description = "Keeps each process's result file here, for 'bench merge'.")
  @Nullable Path resultDirectory;

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Writes a page that plots latency over time.")
  @Nullable Path htmlFile;

  @Option(
      names = "--cluster-directory",
      paramLabel = "DIRECTORY",
      description = "Directory of a local cluster, to report its CPU time and disk writes.")
  @Nullable Path clusterDirectory;

  @Option(names = "--keep-logs", description = "Does not delete the logs after the final check.")
  boolean keepLogs;

  /** The process index, run id and result directory that a parent process gives to a child. */
  @Option(names = WORKER_FLAG, arity = "3", hidden = true)
  String @Nullable [] workerArguments;

  static final class StartTimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return text.matches("\\d{1,12}")
            ? Instant.ofEpochSecond(Long.parseLong(text))
            : Instant.parse(text);
      } catch (DateTimeException exception) {
        throw new TypeConversionException(
            "'%s' is neither Unix seconds nor a time such as 2027-01-06T12:00:00Z".formatted(text));
      }
    }
  }

  Workload loadWorkload() {
    Workload workload =
        workloadFile == null ? new Workload() : WorkloadFile.readWorkload(workloadFile);
    for (var override : overrides.entrySet()) {
      workload = WorkloadFile.overrideKey(workload, override.getKey(), override.getValue());
    }
    workload.logs = Objects.requireNonNullElse(logCount, workload.logs);
    workload.rate = Objects.requireNonNullElse(rate, workload.rate);
    workload.duration = Objects.requireNonNullElse(duration, workload.duration);
    workload.warmUp = Objects.requireNonNullElse(warmUp, workload.warmUp);
    WorkloadValidator.validateWorkload(workload);
    return workload;
  }

  int getProcessCount() {
    return Objects.requireNonNullElse(processCount, localProcessCount);
  }

  void validateProcessFlags() {
    if (localProcessCount < 1
        || firstProcessIndex < 0
        || firstProcessIndex + localProcessCount > getProcessCount()) {
      throw createUsageError(
          "--processes %d from --process-index %d must be one or more of the indexes below --process-count %d"
              .formatted(localProcessCount, firstProcessIndex, getProcessCount()));
    }
    if (clusterDirectory != null && !Files.exists(clusterDirectory.resolve("cluster.json"))) {
      throw createUsageError(
          "--cluster-directory %s has no cluster.json".formatted(clusterDirectory));
    }
    if (threadCount < 0) {
      throw createUsageError("--threads is %d; expected 1 or more".formatted(threadCount));
    }
    if (getProcessCount() > localProcessCount && (startTime == null || resultDirectory == null)) {
      throw createUsageError(
          "A run on several machines needs --start-time and --result-directory on each");
    }
    if (startTime != null && startTime.isBefore(Instant.now())) {
      throw createUsageError(
          "--start-time %s has passed; it is now %s".formatted(startTime, Instant.now()));
    }
  }

  static CommandException createUsageError(String message) {
    return new CommandException(ExitCodes.USAGE, message);
  }
}
