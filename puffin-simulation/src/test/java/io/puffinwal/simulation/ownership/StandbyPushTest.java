package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** A standby's pushes are coalesced, except while it is the successor in a planned move. */
class StandbyPushTest extends GroupScenario {
  private static final List<String> SINGLE_LOG = LOG_NAMES.subList(0, 1);

  /** The last subscription to a segment of each log. */
  private final Map<String, Subscribe> requestByLogName = new HashMap<>();

  @BeforeEach
  void observeSubscriptions() {
    simulation
        .cluster
        .getNetwork()
        .addObserver(
            new SimulatedNetwork.Observer() {
              @Override
              public void observeDelivery(Delivery delivery) {
                if (delivery.message() instanceof Subscribe request
                    && !request.id().isMetadataLog()) {
                  requestByLogName.put(request.id().name().toString(), request);
                }
              }
            });
  }

  @RepeatedTest(SEED_COUNT)
  void coalescesOnlyThePushesOfStandbys() {
    simulation.startGroup(3, LOG_NAMES);

    assertThat(requestByLogName.keySet()).containsAll(LOG_NAMES).hasSizeGreaterThan(24);
    assertThat(requestByLogName)
        .allSatisfy(
            (name, request) ->
                assertThat(request.isCoalesced()).isEqualTo(LOG_NAMES.contains(name)));
  }

  @RepeatedTest(SEED_COUNT)
  void successorSubscribesWithoutADelayBeforeTheRelease() {
    simulation.startGroup(2, SINGLE_LOG);
    SimulatedMember owner = simulation.getMember(simulation.getOwnerName(SINGLE_LOG.getFirst()));

    owner.leave();
    simulation.waitUntil(() -> owner.listServedLogs().isEmpty());

    assertThat(requestByLogName.get(SINGLE_LOG.getFirst()).isCoalesced()).isFalse();
    simulation.waitUntil(() -> !owner.process.isAlive());
  }
}
