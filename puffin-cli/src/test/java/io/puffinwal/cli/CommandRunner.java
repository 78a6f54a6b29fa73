package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.cli.local.JavaCommand;
import io.puffinwal.cli.local.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs {@code puffin} as a separate process. Command lines are split at spaces. */
final class CommandRunner {
  record Result(int exitCode, String stdout, String stderr) {
    /** Asserts {@code expectedCode} and returns this result. */
    Result assertExitCode(int expectedCode) {
      assertThat(exitCode).as("exit code of %s", this).isEqualTo(expectedCode);
      return this;
    }

    JsonNode parseJson() throws IOException {
      return new ObjectMapper().readTree(stdout);
    }
  }

  private static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(2);

  /** Three ZooKeeper servers and six nodes, so that a cluster can grow to two nodes per zone. */
  private static final int PORT_COUNT = 3 * 3 + 6 * 2;

  private final Path directory;
  private final Map<String, String> environment = new HashMap<>(Map.of("PUFFIN_TIMEOUT", "60s"));

  /**
   * Outlives {@code local start}, so that no other cluster takes the ports of a stopped process.
   */
  private PortReservation ports;

  /** Null for this build. */
  private EarlierRelease release;

  CommandRunner(Path directory) {
    this.directory = directory;
  }

  /** Starts or restarts the local cluster, and points later commands at it. */
  JsonNode startCluster(String flags) throws Exception {
    if (ports == null) {
      ports = PortReservation.reserveRange(0, PORT_COUNT);
    }
    if (release != null && release.version().equals("0.1.0")) {
      // That release refuses a range that its caller has reserved.
      ports.close();
    }
    JsonNode manifest =
        runSuccessfully(
                "local start --directory cluster --node-capacity 256MiB --base-port %d -o json %s"
                    .formatted(ports.getBasePort(), flags))
            .parseJson();
    manifest
        .get("environment")
        .properties()
        .forEach(entry -> environment.put(entry.getKey(), entry.getValue().asText()));
    return manifest;
  }

  void stopCluster() throws Exception {
    runSuccessfully("local stop --directory cluster");
  }

  Result runSuccessfully(String commandLine) throws Exception {
    return runCommand(commandLine, "").assertExitCode(0);
  }

  /** Repeats a read-only command until its stdout and stderr match all {@code expectedPatterns}. */
  Result waitForOutput(String commandLine, String... expectedPatterns) throws Exception {
    return repeatCommand(commandLine, _ -> {}, expectedPatterns);
  }

  /**
   * Like {@link #waitForOutput}, but every run must exit with 1. On a loaded machine, a short
   * {@code --timeout} can expire before the command has received the cause of its failure.
   */
  Result waitForFailure(String commandLine, String... expectedPatterns) throws Exception {
    return repeatCommand(commandLine, result -> result.assertExitCode(1), expectedPatterns);
  }

  /** Like {@link #waitForFailure}, but repeats only a run that has timed out. */
  void waitForRefusal(String commandLine, String expectedCause) throws Exception {
    repeatCommand(
        commandLine,
        result ->
            assertThat(result.assertExitCode(1).stderr()).containsAnyOf(expectedCause, "timed out"),
        Pattern.quote(expectedCause));
  }

  private Result repeatCommand(
      String commandLine, Consumer<Result> assertion, String... expectedPatterns) throws Exception {
    long deadlineNanos = System.nanoTime() + OUTPUT_TIMEOUT.toNanos();
    while (true) {
      Result result = runCommand(commandLine);
      assertion.accept(result);
      String output = result.stdout() + result.stderr();
      if (Stream.of(expectedPatterns)
          .allMatch(pattern -> Pattern.compile(pattern).matcher(output).find())) {
        return result;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new AssertionError(
            "'%s' did not print %s within %s: %s"
                .formatted(commandLine, List.of(expectedPatterns), OUTPUT_TIMEOUT, result));
      }
    }
  }

  Result runCommand(String commandLine) throws Exception {
    return runCommand(commandLine, "");
  }

  Result runCommand(String commandLine, String stdin) throws Exception {
    Path stdoutFile = Files.createTempFile(directory, "output", "");
    Result result = runCommand(commandLine, stdin, stdoutFile);
    return new Result(result.exitCode(), Files.readString(stdoutFile, UTF_8), result.stderr());
  }

  /** Writes the command's stdout to {@code stdoutFile} instead of the result. */
  Result runCommand(String commandLine, String stdin, Path stdoutFile) throws Exception {
    Path stdinFile = Files.writeString(Files.createTempFile(directory, "stdin", ""), stdin);
    Path stderrFile = Files.createTempFile(directory, "stderr", "");
    Process process =
        createBuilder(commandLine)
            .redirectInput(stdinFile.toFile())
            .redirectOutput(stdoutFile.toFile())
            .redirectError(stderrFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("exit of: %s", commandLine).isTrue();
    } finally {
      process.destroy();
    }
    return new Result(process.exitValue(), "", Files.readString(stderrFile, UTF_8));
  }

  /** Starts a command whose standard streams are pipes. */
  Process startCommand(String commandLine) throws IOException {
    return createBuilder(commandLine).start();
  }

  /** Starts a command that writes its stdout to {@code stdoutFile}. */
  Process startCommand(String commandLine, Path stdoutFile) throws IOException {
    return createBuilder(commandLine)
        .redirectOutput(stdoutFile.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  /** Starts a command that writes all its output to {@code logFile}. */
  Process startServer(String commandLine, Path logFile) throws IOException {
    return createBuilder(commandLine)
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }

  /** Makes later commands, and the servers that they start, run {@code newRelease}. */
  void selectRelease(EarlierRelease newRelease) {
    release = newRelease;
  }

  void selectCurrentRelease() {
    release = null;
  }

  /** Sets an environment variable of later commands. */
  void setVariable(String name, String value) {
    environment.put(name, value);
  }

  void removeVariable(String name) {
    environment.remove(name);
  }

  private ProcessBuilder createBuilder(String commandLine) {
    List<String> arguments = List.of(commandLine.strip().split(" +", -1));
    List<String> command =
        release == null
            ? JavaCommand.buildCommand(JavaCommand.Profile.COMMAND, List.of(), arguments)
            : Stream.concat(
                    Stream.of(release.home().resolve("bin/puffin").toString()), arguments.stream())
                .toList();
    var builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("PUFFIN_"));
    builder.environment().putAll(environment);
    return builder.directory(directory.toFile());
  }
}
