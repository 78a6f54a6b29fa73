package io.puffinwal.simulation.scenario;

import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.runtime.RandomSource;
import java.time.Duration;

/** R28: the same faults with nodes that state their time only in a status, in whole seconds. */
class SlowClockVoteLevel5ScenarioTest extends SlowClockVoteScenarioTest {
  @Override
  Installations createInstallations() {
    return new Installations(new RandomSource(0), /* oldFraction= */ 1, Duration.ZERO);
  }
}
