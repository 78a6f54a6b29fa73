package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** Connections are replaced before their certificates expire. */
class CertificateRenewalScenarioTest extends Scenario {
  private static final Duration VALIDITY = Duration.ofSeconds(8);

  /** Several round trips, and less than the shortest backoff of a reconnection. */
  private static final long COMMIT_TIMEOUT_MILLIS = 20;

  private SimulatedClient client;
  private SimulatedWriter writer;
  private RecordStream tail;

  @RepeatedTest(2)
  void renewalsOfTheClientCertificateCostNoRecovery() {
    startWriter();

    verifyRenewals(List.of(client.getProcess().getHost()));
  }

  @RepeatedTest(2)
  void simultaneousRenewalsOfAllNodeCertificatesCostNoRecovery() {
    startWriter();

    verifyRenewals(cluster.listNodes().stream().map(SimulatedNode::getHost).toList());
  }

  @RepeatedTest(2)
  void connectionsStayInUseWhileTheCertificateIsNotRenewed() {
    startWriter();
    HeldMessages hellos = recordMessages(matchSender(client).and(matchType(MessageType.HELLO)));
    HeldMessages identifications =
        recordMessages(matchSender(client).and(matchType(MessageType.IDENTIFY_CLIENT)));
    Map<Host, Long> connectionCounts = network.countConnectionsByNode();

    network.limitCertificate(client.getProcess().getHost(), VALIDITY);
    appendWithoutPause(VALIDITY.minusMillis(500));

    // Each of 6 connections has at most 9 attempts.
    assertThat(hellos.getCount()).isBetween(6, 54);
    assertThat(identifications.getCount()).isZero();
    waitUntil(() -> network.countConnectionsByNode().equals(connectionCounts));
  }

  private void startWriter() {
    startCluster(1);
    client = startClient();
    writer = waitForValue(client.openWriter(log, 0));
    commitRecords(writer, 1);
    tail = client.tailRecords(log, 0);
    runMillis(2000);
  }

  private void verifyRenewals(List<Host> hosts) {
    HeldMessages seals = recordMessages(matchSender(client).and(matchType(MessageType.SEAL)));
    long replicaCount = getVoter(ZONE_A).getGauges().replicaCount();
    hosts.forEach(host -> network.limitCertificate(host, VALIDITY));

    for (int count = 0; count < 4; count++) {
      appendWithoutPause(VALIDITY.dividedBy(2));
      hosts.forEach(host -> network.renewCertificate(host, VALIDITY));
    }

    assertThat(seals.getCount()).isZero();
    assertThat(getVoter(ZONE_A).getGauges().replicaCount()).isEqualTo(replicaCount);
    waitUntil(() -> tail.getNextSequence() == writer.getCommittedEndSequence());
  }

  /** Every append must commit in time, and reach every voter without a repair. */
  private void appendWithoutPause(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += COMMIT_TIMEOUT_MILLIS) {
      AppendHistory append = sendRecords(writer, 1).getFirst();
      runMillis(COMMIT_TIMEOUT_MILLIS);
      assertThat(append.isAcknowledged()).as("%s is acknowledged", append).isTrue();
      assertThat(cluster.listNodes()).allMatch(node -> storesRecord(node, append));
    }
  }
}
