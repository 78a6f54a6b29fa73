package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

/** Commits while a new cluster state has yet to reach a node or a writer (R17, R23). */
class StateSpreadScenarioTest extends Scenario {
  @RepeatedTest(5)
  void commitsNeedNoNewStateWhileAVoterLeavesAndJoinsAgain() {
    startCluster(1);
    var writer = openWriter();
    commitRecords(writer, 1);
    dropMessages(matchType(MessageType.GET_CLUSTER_DELTA).and(matchSender(writer.getClient())));
    var node = getVoter(ZONE_A);

    node.crash();
    waitForCommitSet(ZONE_B, ZONE_C);
    assertThat(measureDuration(() -> commitRecords(writer, 1))).isLessThan(Duration.ofMillis(15));

    node.start();
    waitUntil(cluster::hasAllVoters);
    runMillis(100);
    assertThat(measureDuration(() -> commitRecords(writer, 1))).isLessThan(Duration.ofMillis(15));
    assertThat(replayLog()).isEqualTo(3);
  }

  /** The substitute and zone C would be a quorum without the record. */
  @RepeatedTest(5)
  void replacedVoterFormsNoQuorumWithAVoterThatKnowsOfItsSubstitute() {
    startCluster(2);
    var writer = openWriter();
    commitRecords(writer, 1);
    dropMessages(matchType(MessageType.GET_CLUSTER_DELTA).and(matchSender(writer.getClient())));
    var replacedNode = getVoter(ZONE_A);
    var substitute = getSpare(ZONE_A);
    cluster.getMetadata().addOutage(host -> host.equals(replacedNode.getHost()));
    var clientHost = writer.getClient().getProcess().getHost();
    network.addPartition(
        (source, destination) ->
            destination.equals(replacedNode.getHost()) && !source.equals(clientHost));
    disconnect(writer.getClient(), ZONE_C);

    cluster.moveVoter(0, substitute);
    waitUntil(
        () -> getMember(ZONE_A).isVoter() && getMember(ZONE_A).nodeId().equals(substitute.getId()));
    runMillis(100);
    var append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> storesRecord(replacedNode, append) && storesRecord(getVoter(ZONE_B), append));
    runMillis(1000);

    assertThat(writer.getCommittedEndSequence()).isEqualTo(1);
  }

  /** One survivor's session is with the lost zone's ZooKeeper server, and has not timed out. */
  @RepeatedTest(5)
  void commitsContinueWhileALostZoneIsRemoved() {
    startCluster(createLargeSettings(1));
    var writer = openWriter();
    commitRecords(writer, 1);
    waitUntil(() -> !cluster.getState().controllerNodeId().isEmpty());
    var otherNodes =
        cluster.listNodes().stream()
            .filter(node -> !node.getId().equals(cluster.getState().controllerNodeId()))
            .toList();
    long initialVersion = cluster.getState().version();

    otherNodes.getFirst().crash();
    cluster.getMetadata().dropNotifications(otherNodes.getLast().getProcess());
    cluster.getMetadata().dropRequests(otherNodes.getLast().getProcess());

    for (int appendIndex = 0; appendIndex < 100; appendIndex++) {
      assertThat(measureDuration(() -> commitRecords(writer, 1))).isLessThan(Duration.ofMillis(50));
      runMillis(20);
    }
    assertThat(cluster.getState().version()).isGreaterThan(initialVersion);
  }
}
