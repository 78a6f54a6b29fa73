package io.puffinwal.cli.fault;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Creates the faults in which a {@link FaultyClientCommand} exhausts a resource of the nodes. */
final class ClientFaults {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private ClientFaults() {}

  static Fault createFault(FaultCluster cluster, FaultKind kind) {
    List<Process> processes = new ArrayList<>();
    return new Fault(
        kind.name(),
        () -> processes.add(runFaultyClient(cluster, kind)),
        () -> Signals.killProcess(processes.getFirst()),
        () -> deleteLogs(cluster));
  }

  /** Returns when the client holds its resources and has paused itself. */
  private static Process runFaultyClient(FaultCluster cluster, FaultKind kind) throws IOException {
    List<String> arguments = List.of("verify", "faulty-client", kind.name(), "--timeout=60s");
    Process process =
        cluster.getLauncher().startClient("faulty-client", cluster.getClientZone(), arguments);
    if (!Polling.waitUntil(() -> Signals.isStopped(process.pid()), TIMEOUT)) {
      throw new CommandException(
          "The client of fault %s did not finish in %s".formatted(kind, TIMEOUT));
    }
    cluster.getLauncher().requireRunning(process, "The faulty client");
    return process;
  }

  private static void deleteLogs(FaultCluster cluster) {
    cluster.verifyNoCrash();
    try (PuffinClient client =
        cluster.getCluster().createClientBuilder().setOperationTimeout(TIMEOUT).build()) {
      for (String log : client.listLogs(FaultyClientCommand.LOG_PREFIX).join()) {
        client.openWriter(log).join().deleteLog().join();
      }
    }
  }
}
