package io.puffinwal.bench.load.generator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.WorkloadFile;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.TruncatedException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first subscription finds no log, and a second one fails with a truncation. */
@Timeout(120)
class TailingReaderTest {
  @TempDir Path directory;

  @Test
  void subscribesAgainIfTheLogDoesNotExistDuringTheWarmUp() {
    assertThatThrownBy(() -> tailLog(Duration.ofHours(1)))
        .hasRootCauseInstanceOf(TruncatedException.class);
  }

  @Test
  void failsIfTheLogDoesNotExistAfterTheWarmUp() {
    assertThatThrownBy(() -> tailLog(Duration.ofHours(-1)))
        .hasRootCauseInstanceOf(LogNotFoundException.class);
  }

  private void tailLog(Duration startDelay) throws Exception {
    var workload = new Workload();
    workload.logs = 1;
    workload.rate = 1;
    var run =
        new ResultLine.RunDescription(
            "test", "stub", 1, 0, 1, WorkloadFile.describeWorkload(workload));
    try (var results = new ResultWriter(directory, new ResultLine.Header(run, 0))) {
      var context =
          new RunContext(
              new RunPlan(workload, 1),
              0,
              new RunContext.LogNames("test"),
              createDriver(),
              results,
              new PayloadCodec("test"),
              new RunClock(Instant.now().plus(startDelay)));
      new TailingReader(context, 0, 0).catchUpWithLog().get();
    }
  }

  private static LogDriver createDriver() {
    Queue<Throwable> failures =
        new ConcurrentLinkedQueue<>(
            List.of(new LogNotFoundException("log"), new TruncatedException("log", 0, 1)));
    return (LogDriver)
        Proxy.newProxyInstance(
            LogDriver.class.getClassLoader(),
            new Class<?>[] {LogDriver.class},
            (_, method, _) ->
                method.getName().equals("followLog")
                    ? CompletableFuture.failedFuture(failures.remove())
                    : CompletableFuture.completedFuture(new LogDriver.SequenceRange(0, 1)));
  }
}
