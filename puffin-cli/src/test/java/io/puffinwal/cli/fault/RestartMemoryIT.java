package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogWriter;
import io.puffinwal.console.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory of a node that restarts within its process. */
class RestartMemoryIT extends ClusterFixture {
  /** A quarter of the capacity. */
  private static final int TIER_MIB = 128;

  private static final int RESTART_COUNT = 5;

  @Test
  void freesTheMemoryTierOfEachPreviousIncarnation() throws Exception {
    startCluster(1);
    LocalNode node = cluster.getNodes().getFirst();
    List<LogWriter> writers =
        IntStream.range(0, 128)
            .mapToObj(index -> client.openWriter("log-" + index).join())
            .toList();
    fillMemoryTier(writers);
    long initialMib = readResidentMib(node);

    for (int count = 1; count <= RESTART_COUNT; count++) {
      long startCount = countStarts(node);
      Files.delete(node.dataDirectory().resolve("manifest-b"));
      assertThat(Polling.waitUntil(() -> countStarts(node) > startCount, OPERATION_TIMEOUT))
          .isTrue();
      cluster.waitUntilHealthy();
      fillMemoryTier(writers);
    }

    assertThat(readResidentMib(node) - initialMib).isLessThan(3 * TIER_MIB);
  }

  /** The tier grows by 8 KiB per write, and each log's record is a write of its own. */
  private static void fillMemoryTier(List<LogWriter> writers) {
    byte[] payload = new byte[8 << 10];
    for (int round = 0; round < TIER_MIB; round++) {
      writers.stream()
          .map(writer -> writer.appendRecord(payload))
          .toList()
          .forEach(CompletableFuture::join);
    }
    writers.stream()
        .map(writer -> writer.truncateLog(writer.appendRecord(payload).join()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static long countStarts(LocalNode node) {
    try {
      return Files.readAllLines(node.process().getLogFile()).stream()
          .filter(line -> line.contains("is listening"))
          .count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long readResidentMib(LocalNode node) throws IOException {
    String residentLine =
        Files.readAllLines(Path.of("/proc/" + node.process().getPid() + "/status")).stream()
            .filter(line -> line.startsWith("RssAnon:"))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(residentLine.replaceAll("\\D", "")) >> 10;
  }
}
