package io.puffinwal.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Three nodes carry most of the load. */
class OutlierDetectorTest {
  private static final long HIGH_BYTES_PER_SECOND = 100_000_000;

  @Test
  void nodesThatAllLagAtTheSameLoadAreOverloaded() {
    assertThat(listFaultyNodes(400, 300, 200)).isEmpty();
  }

  @Test
  void nodeThatLagsBesideAFastOneAtTheSameLoadIsFaulty() {
    assertThat(listFaultyNodes(400, 1, 1)).containsExactly("busy0");
  }

  @Test
  void disksThatAreAllSlowAtTheSameLoadAreOverloaded() {
    assertThat(listFaultyNodes(/* isDiskTheCause= */ true, 80, 60, 40)).isEmpty();
  }

  @Test
  void diskThatIsSlowBesideAFastOneAtTheSameLoadIsFaulty() {
    assertThat(listFaultyNodes(/* isDiskTheCause= */ true, 80, 1, 1)).containsExactly("busy0");
  }

  private static List<String> listFaultyNodes(long... busyLatencyMillis) {
    return listFaultyNodes(/* isDiskTheCause= */ false, busyLatencyMillis);
  }

  private static List<String> listFaultyNodes(boolean isDiskTheCause, long... busyLatencyMillis) {
    Map<String, NodeReport> reports = new TreeMap<>();
    for (int index = 0; index < busyLatencyMillis.length; index++) {
      reports.put(
          "busy" + index,
          createReport(HIGH_BYTES_PER_SECOND, busyLatencyMillis[index], isDiskTheCause));
      reports.put("idle" + index, createReport(HIGH_BYTES_PER_SECOND / 10, 1, isDiskTheCause));
    }
    ControllerSettings settings = ControllerSettings.DEFAULT;
    OutlierDetector detector = new OutlierDetector(settings, new RecoveryBackoff(settings));
    for (long tick = 0; tick < 2 * settings.getMildSlownessTicks(); tick++) {
      detector.advanceTick(reports);
    }
    return reports.keySet().stream().filter(id -> detector.getVerdict(id).isFaulty()).toList();
  }

  private static NodeReport createReport(
      long bytesPerSecond, long latencyMillis, boolean isDiskTheCause) {
    long latencyMicros = 1000 * latencyMillis;
    return new NodeReport(
        0,
        false,
        0,
        0,
        0,
        false,
        bytesPerSecond,
        isDiskTheCause ? latencyMicros : 500,
        latencyMicros,
        0,
        0,
        0,
        0,
        "",
        false,
        0,
        0,
        0,
        List.of(),
        false,
        0,
        false,
        List.of(),
        false);
  }
}
