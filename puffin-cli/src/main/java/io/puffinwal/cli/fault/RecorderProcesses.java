package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.JavaCommand;
import io.puffinwal.cli.local.LocalLayout;
import io.puffinwal.console.CommandException;
import io.puffinwal.runtime.transport.TlsSettings;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** One {@code verify record} process per zone. Not thread-safe, except for {@link #close}. */
final class RecorderProcesses implements AutoCloseable {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  private static final String RUN_NAME = "faults";

  private final Map<Integer, Process> processesByZone = new ConcurrentHashMap<>();
  private final LocalLayout layout;
  private final FaultRun.Settings settings;
  private final SplittableRandom random;

  RecorderProcesses(LocalLayout layout, FaultRun.Settings settings) {
    this.layout = layout;
    this.settings = settings;
    random = new SplittableRandom(~settings.seed());
  }

  /** Starts the recorders that are not running because they were killed or never started. */
  void startRecorders() throws IOException {
    int zoneCount = layout.getSpec().zoneCount();
    for (int zoneIndex = 0; zoneIndex < zoneCount; zoneIndex++) {
      if (!processesByZone.containsKey(zoneIndex)) {
        List<String> arguments =
            List.of(
                "--duration=" + settings.duration().plusHours(1).toSeconds() + "s",
                "--rate=" + Math.max(1, settings.recordsPerSecond() / zoneCount),
                "--seed=" + random.nextLong());
        processesByZone.put(zoneIndex, startProcess(zoneIndex, "record", arguments));
      }
    }
  }

  long getPid(int zoneIndex) {
    return getProcess(zoneIndex).pid();
  }

  void killRecorder(int zoneIndex) {
    getProcess(zoneIndex).destroyForcibly().onExit().join();
    processesByZone.remove(zoneIndex);
  }

  /** Kills the recorders, and runs the final read. The checker reports it if that fails. */
  void runFinalRead() throws IOException, InterruptedException {
    List.copyOf(processesByZone.keySet()).forEach(this::killRecorder);
    Process process = startProcess(0, "final-read", List.of());
    processesByZone.put(0, process);
    process.waitFor();
  }

  @Override
  public void close() {
    processesByZone.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process getProcess(int zoneIndex) {
    Process process = processesByZone.get(zoneIndex);
    if (process == null || !process.isAlive()) {
      throw new CommandException("A recorder exited by itself; see " + getLogFile(zoneIndex));
    }
    return process;
  }

  private Process startProcess(int zoneIndex, String subcommand, List<String> extraArguments)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("verify", subcommand));
    arguments.add("--endpoints=" + layout.getEndpoints());
    arguments.add("--timeout=" + OPERATION_TIMEOUT.toSeconds() + "s");
    arguments.add("--run=" + RUN_NAME);
    arguments.add("--history=" + settings.getHistoryDirectory());
    arguments.add("--logs=" + settings.logCount());
    TlsSettings tls = layout.getOperatorTls();
    if (tls != null) {
      arguments.add("--tls-certificate=" + tls.certificateFile());
      arguments.add("--tls-key=" + tls.privateKeyFile());
      arguments.add("--tls-ca=" + tls.trustedCertificatesFile());
    }
    arguments.addAll(extraArguments);
    List<String> jvmOptions = new ArrayList<>(layout.createZoneOptions(zoneIndex));
    jvmOptions.add("-Xmx1g");
    return new ProcessBuilder(
            JavaCommand.buildCommand(JavaCommand.Profile.SERVER, jvmOptions, arguments))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(getLogFile(zoneIndex).toFile()))
        .start();
  }

  private Path getLogFile(int zoneIndex) {
    return layout.getDirectory().resolve("logs").resolve("recorder-" + zoneIndex + ".log");
  }
}
