package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.BackgroundProcess;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets a process run for 10 ms between repeated pauses, as a CPU limit does. Not thread-safe. */
final class CpuStarvation {
  /** The loop ends when the process exits, as it may in a disk fault of the same round. */
  private static final String SIGNAL_SCRIPT =
      "while kill -STOP $1 && sleep $2 && kill -CONT $1; do sleep 0.01; done";

  private final BackgroundProcess process;
  private final int pauseMs;
  private @Nullable Process signalLoop;

  CpuStarvation(BackgroundProcess process, int pauseMs) {
    this.process = process;
    this.pauseMs = pauseMs;
  }

  Fault createFault(String description) {
    return new Fault(description + " pauseMs=" + pauseMs, this::startPauses, this::stopPauses);
  }

  private void startPauses() throws IOException {
    if (process.isRunning()) {
      String pid = Long.toString(process.getPid());
      signalLoop =
          new ProcessBuilder("sh", "-c", SIGNAL_SCRIPT, "sh", pid, Double.toString(pauseMs / 1e3))
              .redirectError(Redirect.DISCARD)
              .start();
    }
  }

  private void stopPauses() throws IOException, InterruptedException {
    if (signalLoop != null) {
      Signals.killProcess(signalLoop);
      FaultCluster.resumeProcesses(List.of(process));
    }
  }
}
