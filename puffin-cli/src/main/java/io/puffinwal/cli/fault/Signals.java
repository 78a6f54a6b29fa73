package io.puffinwal.cli.fault;

import io.puffinwal.console.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Pauses, resumes and kills processes that this JVM started. Linux only. */
public final class Signals {
  private Signals() {}

  /** Sends SIGSTOP, and waits until no thread of the process can run or finish a write. */
  static void pauseProcess(long pid) throws IOException, InterruptedException {
    sendSignal("STOP", pid);
    Polling.waitUntil(() -> isStopped(pid), Polling.UNBOUNDED);
  }

  static void resumeProcess(long pid) throws IOException, InterruptedException {
    sendSignal("CONT", pid);
  }

  /** Sends SIGKILL and waits for the exit. Does nothing if {@code process} has exited. */
  public static void killProcess(Process process) {
    process.destroyForcibly();
    // Process.onExit waits by pid, which another process or thread may have reused.
    Polling.waitUntil(() -> !process.isAlive(), Polling.UNBOUNDED);
  }

  private static void sendSignal(String signalName, long pid)
      throws IOException, InterruptedException {
    // The shell has kill built in; /bin/kill is an optional package.
    String command = "kill -%s %d".formatted(signalName, pid);
    if (new ProcessBuilder("sh", "-c", command).redirectError(Redirect.INHERIT).start().waitFor()
            != 0
        && ProcessHandle.of(pid).isPresent()) {
      throw new IOException("The command failed: " + command);
    }
  }

  /** Returns whether the process is paused or has exited. */
  static boolean isStopped(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      for (Path thread : threads.toList()) {
        // The format is "pid (name) state ...".
        String status = Files.readString(thread.resolve("stat"));
        if ("TZ".indexOf(status.charAt(status.lastIndexOf(')') + 2)) < 0) {
          return false;
        }
      }
      return true;
    } catch (IOException | UncheckedIOException exception) {
      // A thread or the whole process has exited.
      return ProcessHandle.of(pid).isEmpty();
    }
  }
}
