package io.puffinwal.cli.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** One {@code verify record} process per zone. Not thread-safe. */
final class RecorderProcesses {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  private static final String RUN_NAME = "faults";

  private final Map<Integer, Process> processesByZone = new HashMap<>();
  private final CommandLauncher launcher;
  private final FaultRun.Settings settings;
  private final SplittableRandom random;

  RecorderProcesses(CommandLauncher launcher, FaultRun.Settings settings) {
    this.launcher = launcher;
    this.settings = settings;
    random = new SplittableRandom(~settings.seed());
  }

  /** Starts the recorders that are not running because they were killed or never started. */
  void startRecorders() throws IOException {
    for (int zoneIndex = 0; zoneIndex < settings.spec().zoneCount(); zoneIndex++) {
      if (!processesByZone.containsKey(zoneIndex)) {
        startRecorder(zoneIndex);
      }
    }
  }

  /** Starts a recorder in {@code zoneIndex}, which must have none. */
  void startRecorder(int zoneIndex) throws IOException {
    List<String> arguments =
        List.of(
            "--duration=" + settings.duration().plusHours(1).toSeconds() + "s",
            "--rate=" + Math.max(1, settings.recordsPerSecond() / settings.spec().zoneCount()),
            "--seed=" + random.nextLong());
    processesByZone.put(zoneIndex, startProcess(zoneIndex, "record", arguments));
  }

  long getPid(int zoneIndex) {
    return getProcess(zoneIndex).pid();
  }

  void killRecorder(int zoneIndex) {
    Signals.killProcess(getProcess(zoneIndex));
    processesByZone.remove(zoneIndex);
  }

  /** Kills the recorders, runs the final read in a zone, and returns whether it read every log. */
  boolean runFinalRead(int zoneIndex) throws IOException, InterruptedException {
    List.copyOf(processesByZone.keySet()).forEach(this::killRecorder);
    return startProcess(zoneIndex, "final-read", List.of()).waitFor() == 0;
  }

  private Process getProcess(int zoneIndex) {
    Process process = Objects.requireNonNull(processesByZone.get(zoneIndex));
    launcher.requireRunning(process, "A recorder");
    return process;
  }

  private Process startProcess(int zoneIndex, String subcommand, List<String> extraArguments)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("verify", subcommand));
    arguments.add("--timeout=" + OPERATION_TIMEOUT.toSeconds() + "s");
    arguments.add("--run=" + RUN_NAME);
    arguments.add("--history=" + settings.getHistoryDirectory());
    arguments.add("--logs=" + settings.logCount());
    arguments.addAll(extraArguments);
    return launcher.startClient("recorder-" + zoneIndex, zoneIndex, arguments);
  }
}
