package io.puffinwal.bench.load.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.console.ExitCodes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import picocli.CommandLine.Model.CommandSpec;

/**
 * The child processes of {@code --processes N}. Each repeats the parent's command line, prints a
 * line when its logs are open, reads the start time from stdin, and exits if stdin closes.
 */
final class WorkerProcesses implements AutoCloseable {
  private static final String READY_LINE = "ready";

  private final List<Process> processes = new ArrayList<>();
  private final BlockingQueue<Boolean> readiness = new LinkedBlockingQueue<>();

  void startWorker(CommandSpec command, int processIndex, String runId, Path resultDirectory)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    arguments.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    arguments.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    arguments.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            command.root().userObject().getClass().getName()));
    arguments.addAll(command.root().commandLine().getParseResult().originalArgs());
    arguments.addAll(
        List.of(
            RunOptions.WORKER_FLAG,
            Integer.toString(processIndex),
            runId,
            resultDirectory.toString()));
    Process process =
        new ProcessBuilder(arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes.add(process);
    Thread.ofPlatform().daemon().start(() -> readOutput(process));
  }

  /** Other output, such as JVM logging, goes to stderr to keep the result alone on stdout. */
  private void readOutput(Process process) {
    boolean ready = false;
    for (String line : (Iterable<String>) process.inputReader(UTF_8).lines()::iterator) {
      if (line.equals(READY_LINE)) {
        ready = true;
        readiness.add(true);
      } else {
        System.err.println(line);
      }
    }
    if (!ready) {
      readiness.add(false);
    }
  }

  void awaitReadiness() throws IOException, InterruptedException {
    for (int count = 0; count < processes.size(); count++) {
      if (!readiness.take()) {
        throw new IOException("A writer process exited before its logs were open");
      }
    }
  }

  void sendStartTime(Instant startTime) throws IOException {
    for (Process process : processes) {
      process.outputWriter(UTF_8).append(startTime.toString()).append('\n').flush();
    }
  }

  void awaitExit() throws InterruptedException {
    for (Process process : processes) {
      process.waitFor();
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
  }

  /** Called in a child once its logs are open. */
  static Instant receiveStartTime() throws IOException {
    System.out.println(READY_LINE);
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    String line = input.readLine();
    if (line == null) {
      throw new IOException("The parent process exited");
    }
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              input.lines().forEach(_ -> {});
              Runtime.getRuntime().halt(ExitCodes.FAILURE);
            });
    return Instant.parse(line);
  }
}
