package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.cli.local.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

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

  private final Path directory;
  private final Map<String, String> environment = new HashMap<>(Map.of("PUFFIN_TIMEOUT", "60s"));

  CommandRunner(Path directory) {
    this.directory = directory;
  }

  /** Starts or restarts the local cluster, and points later commands at it. */
  JsonNode startCluster(String flags) throws Exception {
    JsonNode manifest =
        runSuccessfully("local start --directory cluster --node-capacity 256MiB -o json " + flags)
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

  /** Starts a command that writes all its output to {@code logFile}. */
  Process startServer(String commandLine, Path logFile) throws IOException {
    return createBuilder(commandLine)
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }

  /** Sets an environment variable of later commands. */
  void setVariable(String name, String value) {
    environment.put(name, value);
  }

  private ProcessBuilder createBuilder(String commandLine) {
    List<String> arguments = List.of(commandLine.strip().split(" +", -1));
    var builder =
        new ProcessBuilder(
            JavaCommand.buildCommand(JavaCommand.Profile.COMMAND, List.of(), arguments));
    builder.environment().keySet().removeIf(name -> name.startsWith("PUFFIN_"));
    builder.environment().putAll(environment);
    return builder.directory(directory.toFile());
  }
}
