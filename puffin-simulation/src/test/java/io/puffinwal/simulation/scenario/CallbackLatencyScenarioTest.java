package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.WriterMetrics;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.SlowLogs;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;

/** A writer's latency lasts until the callback executor delivers the outcome. */
class CallbackLatencyScenarioTest extends DirectClientScenario {
  @RepeatedTest(1)
  void reportsTheWaitForTheCallbackExecutor() {
    startCluster(1);
    Queue<Runnable> tasks = new ArrayDeque<>();
    SimulatedProcess process = startClient().getProcess();
    PuffinClient client =
        connectClient(
            process,
            network.createEndpoint(process),
            builder -> builder.setCallbackExecutor(tasks::add));
    CompletableFuture<LogWriter> open = client.openWriter("log");
    waitUntil(() -> !tasks.isEmpty());
    tasks.remove().run();
    LogWriter writer = open.join();
    var appends = List.of(writer.appendRecord(new byte[1]), writer.appendRecord(new byte[1]));

    runMillis(19_000);
    assertThat(writer.getCommittedEndSequence()).isEqualTo(2);
    assertThat(writer.getMetrics().pendingAppendCount()).isEqualTo(2);
    assertThat(writer.getMetrics().latency().toSeconds()).isBetween(18L, 19L);
    assertThat(listSlowLogs())
        .isNotEmpty()
        .allMatch(entry -> entry.latencyMicros() > 18_000_000 && entry.pendingAppendCount() == 2);

    tasks.remove().run();
    assertThat(appends).allMatch(CompletableFuture::isDone);
    assertThat(writer.getMetrics().pendingAppendCount()).isZero();
    assertThat(writer.getMetrics().latency().toSeconds()).isBetween(18L, 20L);
    runMillis(11_000);
    assertThat(writer.getMetrics()).isEqualTo(new WriterMetrics(Duration.ZERO, 0, 0));
  }

  private List<SlowLogs.Entry> listSlowLogs() {
    CompletableFuture<Map<String, Message>> responses = new CompletableFuture<>();
    cluster.getOperator().createAdminClient().listSlowLogs(responses::complete, _ -> {});
    return waitForResult(responses).values().stream()
        .flatMap(response -> ((SlowLogs) response).entries().stream())
        .toList();
  }
}
