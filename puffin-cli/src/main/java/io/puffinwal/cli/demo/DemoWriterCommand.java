package io.puffinwal.cli.demo;

import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ExitCodes;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * The process that the demo kills. Appends at a constant rate, and prints {@code LOG_INDEX
 * SEQUENCE} for each acknowledgement. Exits when its stdout is closed.
 */
@Command(name = "writer", hidden = true)
final class DemoWriterCommand implements Callable<Integer> {
  private static final long INTERVAL_NANOS =
      TimeUnit.SECONDS.toNanos(1) / DemoWorkload.RECORDS_PER_SECOND;

  @Mixin private ClientOptions clientOptions;

  @Override
  public Integer call() {
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      List<LogWriter> writers = DemoWorkload.openWriters(client);
      long[] nextSequences = new long[writers.size()];
      long startNanos = System.nanoTime();
      for (long tick = 0; !System.out.checkError(); tick++) {
        LockSupport.parkNanos(startNanos + tick * INTERVAL_NANOS - System.nanoTime());
        int logIndex = (int) (tick % writers.size());
        appendRecord(writers.get(logIndex), logIndex, nextSequences[logIndex]++);
      }
    }
    return ExitCodes.FAILURE;
  }

  private static void appendRecord(LogWriter writer, int logIndex, long sequence) {
    byte[] payload = DemoWorkload.createPayload(logIndex, writer.getEpoch(), sequence);
    while (true) {
      try {
        writer.appendRecord(
            payload,
            0,
            payload.length,
            (committedSequence, failure) ->
                System.out.println(
                    failure == null ? logIndex + " " + committedSequence : failure.getMessage()));
        return;
      } catch (BackpressureException _) {
        writer.waitForCapacity(payload.length).join();
      }
    }
  }
}
