package io.puffinwal.simulation.scenario;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The steps of scripted runs that call {@link PuffinClient} directly and without the oracle, which
 * allows neither refusals nor invalid requests.
 */
abstract class DirectClientScenario extends Scenario {
  /** The rights of every connection. A change affects the established ones too. */
  AccessPolicy.Rights rights = (_, _) -> true;

  @Override
  void startCluster(ClusterSettings settings) {
    expectsProgress = false;
    AccessPolicy policy = _ -> (right, name) -> rights.isAllowed(right, name);
    cluster =
        new SimulatedCluster(
            scheduler,
            settings,
            new NodeOverrides(policy, NodeMetrics.NONE, false, null),
            createInstallations());
    network = cluster.getNetwork();
    waitUntil(cluster::hasAllVoters);
    runMillis(500);
  }

  Installations createInstallations() {
    return Installations.createCurrent();
  }

  PuffinClient connectClient() {
    return connectClient(startClient().getProcess());
  }

  PuffinClient connectClient(SimulatedProcess process) {
    return connectClient(process, network.createEndpoint(process), UnaryOperator.identity());
  }

  PuffinClient connectClient(
      SimulatedProcess process, Network endpoint, UnaryOperator<PuffinClientBuilder> configure) {
    String addresses =
        cluster.listNodes().stream()
            .map(SimulatedNode::getAddress)
            .collect(Collectors.joining(","));
    return configure.apply(PuffinClient.createBuilder(addresses)).build(process, endpoint);
  }

  <T> T waitForResult(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  LogConsumer openFeed(PuffinClient client) {
    return waitForResult(client.openConsumer("feed", "ledger/"));
  }

  /** Opens the logs {@code ledger/0} and following, and commits one record to each. */
  List<LogWriter> appendToLogs(PuffinClient client, int logCount, int payloadBytes) {
    List<LogWriter> writers =
        IntStream.range(0, logCount)
            .mapToObj(index -> waitForResult(client.openWriter("ledger/" + index)))
            .toList();
    writers.forEach(writer -> waitForResult(writer.appendRecord(new byte[payloadBytes])));
    return writers;
  }

  /** Polls until {@code logCount} logs have delivered {@code sequence}, or for {@code timeout}. */
  List<LogPage> pollSequence(LogConsumer consumer, long sequence, int logCount, Duration timeout) {
    long deadlineNanos = scheduler.getNowNanos() + timeout.toNanos();
    List<LogPage> pages = new ArrayList<>();
    while (pages.size() < logCount && scheduler.getNowNanos() < deadlineNanos) {
      waitForResult(consumer.pollPages(Duration.ofSeconds(1))).stream()
          .filter(
              page -> page.records().stream().map(LogRecord::sequence).toList().contains(sequence))
          .forEach(pages::add);
    }
    return pages;
  }
}
