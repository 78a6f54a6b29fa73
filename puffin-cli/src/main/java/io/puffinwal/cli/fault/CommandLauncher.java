package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.JavaCommand;
import io.puffinwal.cli.local.LocalLayout;
import io.puffinwal.console.CommandException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs {@code puffin} commands in the zones of a local cluster. Thread-safe. */
final class CommandLauncher implements AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);

  private final Map<Process, Path> logFiles = new ConcurrentHashMap<>();
  private final LocalLayout layout;

  CommandLauncher(LocalLayout layout) {
    this.layout = layout;
  }

  /** Starts a command with the flags that connect it to the cluster as the operator. */
  Process startClient(String logName, int zoneIndex, List<String> commandArguments)
      throws IOException {
    List<String> arguments = new ArrayList<>(commandArguments);
    arguments.add("--endpoints=" + layout.getEndpoints());
    var tls = layout.getOperatorTls();
    if (tls != null) {
      arguments.add("--tls-certificate=" + tls.certificateFile());
      arguments.add("--tls-key=" + tls.privateKeyFile());
      arguments.add("--tls-ca=" + tls.trustedCertificatesFile());
    }
    // The user's variables are meant for another cluster.
    return startCommand(
        logName, zoneIndex, arguments, Map.of("PUFFIN_CLUSTER_ID", "", "PUFFIN_ZONE", ""));
  }

  /** Starts a command whose output is appended to {@code logs/logName.log}. */
  Process startCommand(
      String logName, int zoneIndex, List<String> arguments, Map<String, String> environment)
      throws IOException {
    List<String> jvmOptions = new ArrayList<>(layout.createZoneOptions(zoneIndex));
    jvmOptions.add("-Xmx4g");
    Path logFile = layout.getDirectory().resolve("logs").resolve(logName + ".log");
    var builder =
        new ProcessBuilder(
                JavaCommand.buildCommand(JavaCommand.Profile.SERVER, jvmOptions, arguments))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    Process process = builder.start();
    logFiles.put(process, logFile);
    return process;
  }

  /** Throws {@link CommandException} unless {@code process} exits with code 0. */
  void waitForSuccess(Process process, String description) throws InterruptedException {
    if (!process.waitFor(EXIT_TIMEOUT) || process.exitValue() != 0) {
      throw new CommandException(
          "%s failed or timed out; see %s".formatted(description, logFiles.get(process)));
    }
  }

  /** Throws {@link CommandException} if {@code process} has exited. */
  void requireRunning(Process process, String description) {
    if (!process.isAlive()) {
      throw new CommandException(
          "%s exited by itself; see %s".formatted(description, logFiles.get(process)));
    }
  }

  /** Kills the commands that still run. */
  @Override
  public void close() {
    logFiles.keySet().forEach(Signals::killProcess);
  }
}
