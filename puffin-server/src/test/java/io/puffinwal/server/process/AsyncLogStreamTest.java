package io.puffinwal.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AsyncLogStreamTest {
  private static final long INTERVAL_NANOS = RepeatedLineFilter.INTERVAL.toNanos();

  @Test
  void dropsAndCountsLinesWhileDestinationIsBlocked() {
    var unblocked = new CompletableFuture<Void>();
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            unblocked.join();
            super.write(bytes, offset, length);
          }
        };
    var stream = new AsyncLogStream(new PrintStream(output, true, UTF_8));
    var log = new PrintStream(stream, true, UTF_8);

    log.println("log=größe");
    for (int count = 0; count < 10_000; count++) {
      log.println("x".repeat(1000));
    }
    unblocked.complete(null);
    stream.requestDrain().join();

    assertThat(output.toString(UTF_8))
        .startsWith("log=größe\n")
        .contains("droppedLineCount=", "similarLineCount=");
  }

  @Test
  void summarizesLinesThatDifferOnlyInNumbers() {
    List<String> lines = new ArrayList<>();
    var filter = new RepeatedLineFilter(lines::add);
    for (int port = 0; port < 5000; port++) {
      filter.filterLine("WARN Refused port=" + port, 0);
      filter.filterLine("\tat Acceptor.refuse", 0);
    }
    assertThat(lines).hasSize(2 * RepeatedLineFilter.BURST_LINE_COUNT);
    lines.clear();

    filter.filterLine("ERROR Disk failed", 0);
    filter.filterLine("\tat Disk.write", 0);
    filter.writeSummaries(INTERVAL_NANOS - 1, false);
    filter.writeSummaries(INTERVAL_NANOS, false);
    filter.filterLine("WARN Refused port=1", INTERVAL_NANOS);

    assertThat(lines)
        .containsExactly(
            "ERROR Disk failed",
            "\tat Disk.write",
            "WARN Refused port=4999 (similarLineCount=4900)",
            "WARN Refused port=1");
  }
}
