package io.puffinwal.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.LegacyClient;
import io.puffinwal.protocol.message.LegacyClient.WriterId;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeCheck.FailedLink;
import io.puffinwal.protocol.message.SecurityFindings;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.lifecycle.NodeRegistration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LegacyWriterLinksTest {
  private static final LegacyClient WRITER = createClient("app-1", 7, true);

  @Test
  void namesAVoterThatKnowsNeitherTheHostNorTheId() {
    assertThat(listLinks(WRITER, createCheck(true, createClient("app-2", 8, false))))
        .containsExactly(new FailedLink("c", "app-1"));
  }

  @Test
  void acceptsAnyConnectionFromTheWritersHost() {
    assertThat(listLinks(WRITER, createCheck(true, new LegacyClient("app-1", List.of()))))
        .isEmpty();
  }

  @Test
  void acceptsAConnectionWhoseIdHasBeenReplacedBetweenTheChecks() {
    assertThat(listLinks(WRITER, createCheck(true, createClient("app-1", 8, true)))).isEmpty();
  }

  @Test
  void acceptsAConnectionThatHasMissedOneOfTheWritersIds() {
    var writer =
        new LegacyClient("app-1", List.of(new WriterId(0, 7, true), new WriterId(0, 8, true)));

    assertThat(listLinks(writer, createCheck(true, WRITER))).isEmpty();
  }

  @Test
  void acceptsTheWritersIdFromATranslatedAddress() {
    assertThat(listLinks(WRITER, createCheck(true, createClient("gateway", 7, true)))).isEmpty();
  }

  @Test
  void ignoresAVoterThatDoesNotListAllClients() {
    assertThat(listLinks(WRITER, createCheck(false))).isEmpty();
  }

  @Test
  void ignoresAClientThatNoLongerRenewsLeases() {
    assertThat(listLinks(createClient("app-1", 7, false), createCheck(true))).isEmpty();
  }

  /** Nodes a and b have a connection from {@code writer}. */
  private static List<FailedLink> listLinks(LegacyClient writer, NodeCheck checkOfC) {
    List<NodeRegistration> nodes =
        Stream.of("a", "b", "c").map(id -> new NodeRegistration(id, id, id + ":1")).toList();
    List<Member> voters =
        nodes.stream()
            .map(node -> new Member(node.id(), 1, Member.State.VOTER, node.id()))
            .toList();
    ClusterState state =
        InitialClusterState.create(new UUID(1, 1), nodes, 1)
            .withPartitions(List.of(new Membership(1, voters, List.of())));
    NodeCheck check = createCheck(true, writer);
    Map<String, NodeCheck> checks = Map.of("a", check, "b", check, "c", checkOfC);
    return LegacyWriterLinks.listLinks(
        new ClusterPoll(state, Map.of(), Map.of(), Map.of(), checks));
  }

  private static LegacyClient createClient(String host, long writerId, boolean isRecent) {
    return new LegacyClient(host, List.of(new WriterId(0, writerId, isRecent)));
  }

  private static NodeCheck createCheck(boolean hasAllLegacyClients, LegacyClient... clients) {
    return new NodeCheck(
        "",
        true,
        List.of(),
        SecurityFindings.NONE,
        false,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        hasAllLegacyClients,
        List.of(clients));
  }
}
