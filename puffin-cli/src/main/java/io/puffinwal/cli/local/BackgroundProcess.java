package io.puffinwal.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.console.CommandException;
import io.puffinwal.console.Polling;
import io.puffinwal.runtime.InputFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A JVM that can outlive its parent, and that a later command finds again through its pid file.
 * Thread-safe.
 *
 * <p>The pid file holds the pid and a random marker that is also in the process's command line, so
 * that neither a reused pid nor a zombie is taken for the process.
 */
public final class BackgroundProcess {
  private static final int LOG_TAIL_LINE_COUNT = 15;

  private final String name;
  private final Path pidFile;
  private final Path logFile;
  private volatile @Nullable Process child;

  BackgroundProcess(Path clusterDirectory, String name) {
    this.name = name;
    this.pidFile = clusterDirectory.resolve("run").resolve(name + ".pid");
    this.logFile = clusterDirectory.resolve("logs").resolve(name + ".log");
  }

  public String getName() {
    return name;
  }

  /** Returns the file that receives stdout and stderr. */
  public Path getLogFile() {
    return logFile;
  }

  /** Returns the pid of the last start, or 0 if the process was never started. */
  public long getPid() {
    return readPidFile().map(fields -> Long.parseLong(fields.getFirst())).orElse(0L);
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  /**
   * Sends SIGKILL and waits until the process has released its ports and file locks. Does nothing
   * if it is not running.
   */
  public void kill() {
    findHandle()
        .ifPresent(
            handle -> {
              handle.destroyForcibly();
              Polling.waitUntil(() -> !isRunning() && hasClosedFiles(handle), Polling.UNBOUNDED);
            });
  }

  /** Sends SIGTERM and returns at once. */
  void requestStop() {
    findHandle().ifPresent(ProcessHandle::destroy);
  }

  /** Throws {@link CommandException} with the end of the log file if the process has exited. */
  public void requireRunning() {
    if (!isRunning()) {
      throw new CommandException(
          "%s has exited. %s ends with:%n%s".formatted(name, logFile, readLogTail()));
    }
  }

  /**
   * Runs {@code javaCommand}.
   *
   * @param detached whether the process gets its own session, where signals to the caller's
   *     terminal or process group do not reach it
   */
  synchronized void start(List<String> javaCommand, boolean detached) {
    String marker = "-Dpuffin.instance=" + UUID.randomUUID();
    var command = new ArrayList<>(javaCommand);
    command.add(1, marker);
    if (detached) {
      command.addFirst("setsid");
    }
    try {
      Files.createDirectories(logFile.getParent());
      Files.createDirectories(pidFile.getParent());
      Process process =
          new ProcessBuilder(command)
              .redirectInput(new File("/dev/null"))
              .redirectOutput(Redirect.appendTo(logFile.toFile()))
              .redirectErrorStream(true)
              .start();
      child = process;
      Files.write(pidFile, List.of(Long.toString(process.pid()), marker));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The command line vanishes when the first thread exits, and files close with the last one. */
  private static boolean hasClosedFiles(ProcessHandle handle) {
    try {
      String status = Files.readString(Path.of("/proc", Long.toString(handle.pid()), "status"));
      return !handle.isAlive()
          || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException _) {
      return !handle.isAlive();
    }
  }

  private String readLogTail() {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - InputFiles.MAX_FILE_BYTES));
      List<String> lines = new String(input.readAllBytes(), UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<ProcessHandle> findHandle() {
    Process process = child;
    if (process != null && process.isAlive()) {
      return Optional.of(process.toHandle());
    }
    return readPidFile()
        .flatMap(
            fields ->
                ProcessHandle.of(Long.parseLong(fields.getFirst()))
                    .filter(
                        handle ->
                            handle.info().commandLine().orElse("").contains(fields.getLast())));
  }

  private synchronized Optional<List<String>> readPidFile() {
    try {
      return Files.exists(pidFile)
          ? Optional.of(Files.readAllLines(pidFile)).filter(fields -> fields.size() == 2)
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
