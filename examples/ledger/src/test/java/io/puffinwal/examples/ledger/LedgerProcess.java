package io.puffinwal.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A {@link LedgerMain} or another program in its own JVM, which can be started again. */
final class LedgerProcess implements AutoCloseable {
  private final ProcessBuilder builder;
  private Process process;

  LedgerProcess(String endpoints, String zone, String command, String argument) throws IOException {
    this(zone, LedgerMain.class, List.of(endpoints, command, argument));
  }

  LedgerProcess(String zone, Class<?> mainClass, List<String> arguments) throws IOException {
    builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + System.getProperty("puffin.home") + "/conf/jvm/common.options",
                "@" + System.getProperty("puffin.home") + "/conf/jvm/command.options",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
            .redirectError(Redirect.INHERIT);
    builder.command().addAll(arguments);
    builder.environment().put("PUFFIN_ZONE", zone);
    start();
  }

  void start() throws IOException {
    process = builder.start();
  }

  void writeLine(String line) throws IOException {
    process.outputWriter().append(line).append('\n').flush();
  }

  /** Returns the standard output, until the process has exited. */
  Stream<String> readLines() {
    return process.inputReader().lines();
  }

  void sendSignal(String signalName) throws IOException, InterruptedException {
    sendSignal(process.pid(), signalName);
  }

  static void sendSignal(long pid, String signalName) throws IOException, InterruptedException {
    String command = "kill -" + signalName + " " + pid;
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Sends a signal, and waits until the process has exited. */
  void stop(String signalName) throws IOException, InterruptedException {
    sendSignal(signalName);
    process.waitFor();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  int waitForExit() throws InterruptedException {
    return process.waitFor();
  }

  @Override
  public void close() {
    // Process.destroyForcibly would also discard the unread output.
    process.toHandle().destroyForcibly();
  }
}
