package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.RepeatedTest;

/** PROGRESS: another cluster's node at a node's address is an unreachable node. */
class ForeignNodeScenarioTest extends DirectClientScenario {
  @RepeatedTest(1)
  void waitsWhileAMajorityOfAddressesDeniesPermission() {
    assertClientWaits(Failure.Code.PERMISSION_DENIED, 2);
  }

  @RepeatedTest(1)
  void waitsWhileAllAddressesDenyPermission() {
    assertClientWaits(Failure.Code.PERMISSION_DENIED, 3);
  }

  @RepeatedTest(1)
  void waitsWhileAMajorityOfAddressesHasAnotherVersion() {
    assertClientWaits(Failure.Code.UNSUPPORTED_VERSION, 2);
  }

  @RepeatedTest(1)
  void waitsWhileAllAddressesHaveAnotherIdentity() {
    assertClientWaits(Failure.Code.WRONG_IDENTITY, 3);
  }

  @RepeatedTest(1)
  void waitsWhileNoAddressCanBeAuthenticated() {
    assertClientWaits(Failure.Code.UNVERIFIED_PEER, 3);
  }

  /** A writer, a tail and a consumer continue after the outage, and an open times out. */
  private void assertClientWaits(Failure.Code code, int foreignNodeCount) {
    startCluster(1);
    PuffinClient client = connectClient();
    LogConsumer consumer = openFeed(client);
    LogWriter writer = appendToLogs(client, 1, 1).getFirst();
    CompletableFuture<List<LogRecord>> tailPage = tailFirstPage(client, 1);
    runMillis(1_000);

    replaceNodes(foreignNodeCount, code);
    CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
    CompletableFuture<LogWriter> open = client.openWriter("other");
    runMillis(15_000);
    assertThat(append).isNotDone();
    assertThat(tailPage).isNotDone();
    assertThat(open.exceptionNow()).isInstanceOf(UnavailableException.class);

    cluster.listNodes().forEach(SimulatedNode::start);
    assertThat(waitForResult(append)).isOne();
    assertThat(waitForResult(tailPage).getFirst().sequence()).isOne();
    assertThat(pollSequence(consumer, 1, 1, Duration.ofSeconds(30))).hasSize(1);
  }

  @RepeatedTest(1)
  void newClientWaitsWhileOneEndpointRefusesAndTheOthersAreDown() {
    startCluster(1);
    replaceNodes(1, Failure.Code.PERMISSION_DENIED);
    CompletableFuture<LogWriter> open =
        connectWithId(cluster.getState().clusterId()).openWriter("log");
    runMillis(2_000);
    assertThat(open).isNotDone();

    cluster.listNodes().forEach(SimulatedNode::start);
    assertThat(waitForResult(open).getEpoch()).isOne();
  }

  @RepeatedTest(1)
  void administrationRetriesWhileOneEndpointRefusesAndTheOthersAreDown() {
    startCluster(1);
    replaceNodes(1, Failure.Code.WRONG_IDENTITY);
    List<Failure> failures = new ArrayList<>();

    cluster.getOperator().createAdminClient().fetchState(_ -> {}, failures::add);
    waitUntil(() -> !failures.isEmpty());

    assertThat(failures).extracting(Failure::code).containsExactly(Failure.Code.UNAVAILABLE);
  }

  @RepeatedTest(1)
  void nodeChecksItsIdentityBeforeTheClientsRights() {
    startCluster(1);
    CompletableFuture<LogWriter> foreignOpen = connectWithId(new UUID(7, 7)).openWriter("log");
    CompletableFuture<LogWriter> ownOpen =
        connectWithId(cluster.getState().clusterId()).openWriter("log");
    rights = (_, _) -> false;
    waitUntil(() -> foreignOpen.isDone() && ownOpen.isDone());

    assertThat(foreignOpen.exceptionNow()).hasMessageContaining("Wrong node");
    assertThat(ownOpen.exceptionNow())
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("has no rights");
  }

  private PuffinClient connectWithId(UUID clusterId) {
    SimulatedProcess process = startClient().getProcess();
    return connectClient(
        process, network.createEndpoint(process), builder -> builder.setClusterId(clusterId));
  }

  /** Stops all nodes, and lets servers at some of their addresses refuse every connection. */
  private void replaceNodes(int foreignNodeCount, Failure.Code code) {
    cluster.listNodes().forEach(SimulatedNode::crash);
    SimulatedProcess process = cluster.createProcess(new Host("foreign", 0, false));
    for (SimulatedNode node : cluster.listNodes().subList(0, foreignNodeCount)) {
      network.listen(node.getAddress(), process, connection -> createSession(connection, code));
    }
  }

  private static ConnectionListener createSession(Connection connection, Failure.Code code) {
    return new ConnectionListener() {
      @Override
      public void handleMessage(long requestId, Message message) {
        connection.send(0, new Failure(code, "refused by another cluster"));
        connection.close();
      }

      @Override
      public void handleClose(String cause) {}
    };
  }

  private static CompletableFuture<List<LogRecord>> tailFirstPage(
      PuffinClient client, long startSequence) {
    CompletableFuture<List<LogRecord>> firstPage = new CompletableFuture<>();
    client
        .openReader("ledger/0")
        .tailRecords(startSequence)
        .subscribe(
            new Flow.Subscriber<>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(1);
              }

              @Override
              public void onNext(List<LogRecord> page) {
                firstPage.complete(page);
              }

              @Override
              public void onError(Throwable failure) {
                firstPage.completeExceptionally(failure);
              }

              @Override
              public void onComplete() {}
            });
    return firstPage;
  }
}
