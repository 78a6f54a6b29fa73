package io.puffinwal.cli.demo;

import io.puffinwal.cli.local.JavaCommand;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.Polling;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Runs {@link DemoWriterCommand} in its own JVM and records its acknowledgements. */
final class WriterProcess implements AutoCloseable {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(1);

  private final Process process;
  private final CompletableFuture<Void> outputReader;
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final long[] acknowledgedEnds = new long[DemoWorkload.LOG_COUNT];

  WriterProcess(String endpoints) throws IOException {
    var builder =
        new ProcessBuilder(
            JavaCommand.buildCommand(
                JavaCommand.Profile.COMMAND,
                List.of(),
                List.of("demo", "writer", "--endpoints", endpoints, "--timeout", "30s")));
    // The user's variables are meant for another cluster.
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.matches("PUFFIN_(TLS_.*|CLUSTER_ID|ZONE)"));
    process = builder.redirectError(Redirect.INHERIT).start();
    outputReader =
        CompletableFuture.runAsync(
            () -> process.inputReader().lines().forEach(this::recordAcknowledgement),
            task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Waits until {@code count} more appends have been acknowledged. */
  void waitForAcknowledgements(long count) {
    long targetCount = acknowledgedCount.get() + count;
    Polling.waitUntil(
        () -> acknowledgedCount.get() >= targetCount || outputReader.isDone(), PROGRESS_TIMEOUT);
    if (outputReader.isDone()) {
      outputReader.join();
    }
    if (acknowledgedCount.get() < targetCount) {
      throw new CommandException(
          "the writer stopped making progress: acknowledgedCount=%d expectedCount=%d"
              .formatted(acknowledgedCount.get(), targetCount));
    }
  }

  /** Sends SIGKILL, and returns for each log the sequence after its last acknowledged record. */
  long[] killWriter() {
    close();
    outputReader.join();
    return acknowledgedEnds.clone();
  }

  @Override
  public void close() {
    // Unlike Process.destroyForcibly, the handle leaves stdout open until all of it is read.
    process.toHandle().destroyForcibly();
  }

  private void recordAcknowledgement(String line) {
    int separatorIndex = line.indexOf(' ');
    if (separatorIndex < 1 || !Character.isDigit(line.charAt(0))) {
      throw new CommandException("an append failed: " + line);
    }
    int logIndex = Integer.parseInt(line, 0, separatorIndex, 10);
    acknowledgedEnds[logIndex] = Long.parseLong(line, separatorIndex + 1, line.length(), 10) + 1;
    acknowledgedCount.incrementAndGet();
  }
}
