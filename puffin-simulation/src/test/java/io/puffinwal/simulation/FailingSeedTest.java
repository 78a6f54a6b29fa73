package io.puffinwal.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Seeds whose cause is unknown. A change to the product can alter their runs, so a pass does not
 * prove a fix.
 */
class FailingSeedTest {
  @Test
  @ExpectedToFail(value = "MEMBERSHIP", withExceptions = AssertionError.class)
  void secondRebuildOfANewClusterRaisesTheVersion() {
    assertThat(Simulation.runSeed(740015774, null).violation()).isNull();
  }

  @Test
  @ExpectedToFail(value = "PROGRESS", withExceptions = AssertionError.class)
  void nodeThatARebuildHasGivenUpRejoins() {
    assertThat(Simulation.runSeed(740018230, null).violation()).isNull();
  }
}
