package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.ChangedLogs;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.WatchLogs;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node refuses a watch from which it would have to omit logs. */
class WatchRightsTest {
  private static final AccessPolicy POLICY =
      principal ->
          (right, name) ->
              principal == null
                  || principal.startsWith(TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX)
                  || right == MessageType.Right.CONNECT
                  || (name != null && name.startsWith("ledger/".getBytes(UTF_8)));

  private final RawClient client =
      new RawClient(
          ScriptedCluster.startWithoutOracle(1, POLICY, NodeMetrics.NONE).getNode("a0"), "feed");

  @Test
  void acceptsAReadablePrefix() {
    client.sendRequest(1, new WatchLogs(0, "ledger/eu"));

    assertThat(client.getLastResponse()).isInstanceOf(ChangedLogs.class);
  }

  @ParameterizedTest
  @CsvSource({
    "cards/, PERMISSION_DENIED",
    "led, PERMISSION_DENIED",
    "'', PERMISSION_DENIED",
    "'a\tb', INVALID_REQUEST"
  })
  void refusesAnyOtherPrefix(String prefix, Failure.Code expectedCode) {
    client.sendRequest(1, new WatchLogs(0, prefix));

    assertThat(client.getLastResponse())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
