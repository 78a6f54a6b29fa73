package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.AssignConsumer;
import io.puffinwal.protocol.message.ChangeConsumer;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.access.RuleAccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who becomes the owner of a consumer that was registered without a principal. */
class ConsumerOwnerTest {
  private static final long CONSUMER_ID = 7;
  private static final AccessPolicy RULES =
      new RuleAccessPolicy(
          new TlsSettings(Path.of("unused"), Path.of("unused"), Path.of("unused")),
          List.of(
              new AccessRule("operator", AccessRule.Level.ADMIN, ""),
              new AccessRule("feed", AccessRule.Level.CONSUME, "ledger/"),
              new AccessRule("analytics", AccessRule.Level.CONSUME, "ledger/eu/"),
              new AccessRule("owner", AccessRule.Level.WRITE, "ledger/")));

  /** The simulated nodes have no principal. */
  private static final AccessPolicy POLICY =
      new AccessPolicy() {
        @Override
        public Rights getRights(String principal) {
          return (principal == null ? ALLOW_ALL : RULES).getRights(principal);
        }

        @Override
        public List<String> listConsumingPrincipals(String logPrefix) {
          return RULES.listConsumingPrincipals(logPrefix);
        }
      };

  private final ScriptedCluster cluster =
      ScriptedCluster.startWithoutOracle(1, POLICY, NodeMetrics.NONE);

  @Test
  void onlyPrincipalThatMayConsumeThePrefixBecomesTheOwner() {
    registerConsumer("ledger/");

    assertRefused(openConsumer("operator"), "has no owner");
    assertThat(openConsumer("feed")).isInstanceOf(StateNotice.class);
    assertThat(getConsumer().principal()).isEqualTo("feed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"feed", "analytics", "operator"})
  void noOpenTakesAConsumerThatSeveralPrincipalsMayHaveRegistered(String principal) {
    registerConsumer("ledger/eu/");

    assertRefused(openConsumer(principal), "puffin consumer assign");
    assertThat(getConsumer().principal()).isEmpty();
  }

  @Test
  void adminAssignsAndReplacesTheOwner() {
    registerConsumer("ledger/eu/");

    for (String owner : List.of("analytics", "feed", "feed")) {
      assertThat(sendRequest("operator", new AssignConsumer("warehouse", owner)))
          .isInstanceOf(ClusterStateResponse.class);
      assertThat(openConsumer(owner)).isInstanceOf(StateNotice.class);
    }

    assertRefused(openConsumer("analytics"), "owner=feed");
  }

  @Test
  void invalidAssignmentChangesNothing() {
    registerConsumer("ledger/eu/");

    assertRefused(sendRequest("feed", new AssignConsumer("warehouse", "feed")), "right ADMIN");
    assertRefused(sendRequest("operator", new AssignConsumer("other", "feed")), "No such consumer");
    assertRefused(sendRequest("operator", new AssignConsumer("warehouse", "owner")), "CONSUME");
    assertRefused(sendRequest("operator", new AssignConsumer("warehouse", "")), "CONSUME");
    assertThat(getConsumer().principal()).isEmpty();
  }

  private void registerConsumer(String logPrefix) {
    var consumer =
        new ConsumerRegistration(
            List.of(CONSUMER_ID), new ConsumerName("warehouse", logPrefix), "", 0, false, false, 0);
    cluster.changeState(state -> state.withConsumers(state.consumers().putConsumer(consumer)));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private ConsumerRegistration getConsumer() {
    return cluster.getState().consumers().findById(CONSUMER_ID);
  }

  private Message openConsumer(String principal) {
    String logPrefix = getConsumer().name().logPrefix();
    return sendRequest(
        principal,
        new ChangeConsumer(
            ChangeConsumer.Operation.OPEN, 0, CONSUMER_ID, 0, "warehouse", logPrefix, 0));
  }

  private Message sendRequest(String principal, Message request) {
    RawClient client = new RawClient(cluster.getNode("a0"), principal);
    client.sendRequest(1, request);
    cluster.runFor(Duration.ofMillis(200));
    return client.getLastResponse();
  }

  private static void assertRefused(Message response, String expectedText) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.description()).contains(expectedText));
  }
}
