package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.PuffinClient;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class ImportConsumerOwnerIT extends CommandClusterFixture {
  private static final String EXPORT =
      """
      {"consumer":{"name":"feed","logPrefix":"ledger/","principal":"warehouse","expired":false}}
      {"log":"ledger/a","sequence":0,"epoch":1,"payloadBase64":"YQ=="}
      {"cursor":{"consumer":"feed","log":"ledger/a","sequence":1}}
      {"log":"ledger/b","sequence":0,"epoch":1,"truncated":true,"payloadBase64":"YQ=="}
      {"log":"ledger/b","sequence":1,"epoch":1,"truncated":true,"payloadBase64":"Yg=="}
      {"log":"ledger/b","sequence":2,"epoch":1,"payloadBase64":"Yw=="}
      {"cursor":{"consumer":"feed","log":"ledger/b","sequence":1}}
      """;

  @Test
  void secondImportCommitsCursorsOfAConsumerThatAnotherPrincipalOwns() throws Exception {
    runner.startCluster("--tls");
    runner.stopCluster();
    for (LocalNode node : openCluster().getNodes()) {
      String rules = "access:\n  - {principal: warehouse, right: consume, logPrefix: ledger/}\n";
      Files.writeString(
          node.configFile(), Files.readString(node.configFile()).replace("access:\n", rules));
    }
    runner.startCluster("");

    runner
        .runCommand("log import - --accept-unverified --prefix ledger/a", EXPORT)
        .assertExitCode(0);
    runner
        .runCommand("log import - --accept-unverified --prefix ledger/b", EXPORT)
        .assertExitCode(0);

    try (PuffinClient client = openCluster().createClientBuilder().build()) {
      assertThat(client.listConsumerCursors("feed").join())
          .containsExactlyInAnyOrder(
              new ConsumerCursor("feed", "ledger/a", 1, 0, 1),
              new ConsumerCursor("feed", "ledger/b", 1, 2, 3));
      assertThatThrownBy(() -> client.openConsumer("feed", "ledger/").join())
          .hasMessageContaining("owner=warehouse");
    }
  }
}
