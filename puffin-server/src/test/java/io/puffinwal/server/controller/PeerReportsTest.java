package io.puffinwal.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.fixture.ClusterStates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PeerReportsTest {
  private static final Map<String, List<String>> REPORTS_OF_A1 =
      Map.of("a1", List.of("b1", "c1"), "b1", List.of("a1"), "c1", List.of("a1"));

  private final PeerReports peerReports = new PeerReports();
  private ClusterState state = ClusterStates.createInitial(3, 2, 4);

  @Test
  void excludesOnlyNodeThatTwoZonesReport() {
    runSeconds(13, REPORTS_OF_A1);

    assertThat(listExcludedIds()).containsExactly("a1");
  }

  @Test
  void ignoresReportsOfOneZone() {
    runSeconds(60, Map.of("b1", List.of("a1"), "b2", List.of("a1")));

    assertThat(listExcludedIds()).isEmpty();
  }

  @Test
  void excludesNoNodeIfAllReportEachOther() {
    runSeconds(
        60,
        Map.of("a1", List.of("b1", "c1"), "b1", List.of("a1", "c1"), "c1", List.of("a1", "b1")));

    assertThat(listExcludedIds()).isEmpty();
  }

  @Test
  void ignoresReportsThatOutlastSilenceOfNode() {
    for (int count = 0; count < 600; count++) {
      peerReports.advanceTick(state, Map.of("b1", List.of("a1"), "c1", List.of("a1")));
    }
    runSeconds(10, REPORTS_OF_A1);

    assertThat(listExcludedIds()).isEmpty();
  }

  @Test
  void endsExclusionAfterThreeTombstoneGenerations() {
    runSeconds(13, REPORTS_OF_A1);
    state = state.withTombstoneGeneration(state.tombstoneGeneration() + 2);
    runSeconds(60, Map.of());
    assertThat(listExcludedIds()).containsExactly("a1");

    state = state.withTombstoneGeneration(state.tombstoneGeneration() + 1);
    runSeconds(1, Map.of());
    assertThat(listExcludedIds()).isEmpty();
  }

  @Test
  void endsExclusionAtRestart() {
    runSeconds(13, REPORTS_OF_A1);
    state = state.withNode(state.getNode("a1").withIncarnation(9));
    runSeconds(10, REPORTS_OF_A1);

    assertThat(listExcludedIds()).isEmpty();
  }

  /** All nodes answer the controller. */
  private void runSeconds(int secondCount, Map<String, List<String>> failingIdsByNodeId) {
    Map<String, List<String>> reports = new HashMap<>(failingIdsByNodeId);
    state.nodes().keySet().forEach(nodeId -> reports.putIfAbsent(nodeId, List.of()));
    for (int count = 0; count < 10 * secondCount; count++) {
      peerReports.advanceTick(state, reports);
    }
  }

  private List<String> listExcludedIds() {
    return state.nodes().keySet().stream().filter(peerReports::isExcluded).toList();
  }
}
