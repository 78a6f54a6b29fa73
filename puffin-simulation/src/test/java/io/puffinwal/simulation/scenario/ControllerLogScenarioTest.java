package io.puffinwal.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.SimulatedMetadataService.Faults;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

/** The simulator discards logs unless {@code slf4j.provider} names this provider. */
@EnabledIfSystemProperty(
    named = "slf4j.provider",
    matches = "org.slf4j.simple.SimpleServiceProvider")
@ResourceLock(Resources.SYSTEM_ERR)
class ControllerLogScenarioTest extends Scenario {
  @RepeatedTest(2)
  void namesTheSilenceOfANodeThatAnswersAgainBeforeItIsPublishedAsDown() {
    startCluster(createLargeSettings(1));
    SimulatedNode node =
        cluster.listNodes().stream()
            .filter(each -> !each.getId().equals(cluster.getState().controllerNodeId()))
            .findFirst()
            .orElseThrow();
    cluster.getMetadata().setFaults(new Faults(0, 1, Duration.ofMillis(400).toNanos()));
    var output = new ByteArrayOutputStream();
    PrintStream originalStream = System.err;

    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      for (int count = 0; count < 10; count++) {
        node.getProcess().pause();
        runMillis(800);
        node.getProcess().resume();
        runMillis(3000);
      }
    } finally {
      System.setErr(originalStream);
    }

    assertThat(output.toString(UTF_8).lines().filter(line -> line.contains(" is DOWN: ")))
        .isNotEmpty()
        .allMatch(line -> line.contains("no response for"));
  }
}
