package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnedLog;
import io.puffinwal.ownership.OwnerGroup;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The {@code group} commands, with a log that no member can serve. */
class GroupCommandsIT extends CommandClusterFixture {
  private record EmptyState(String logName) implements LogState {
    @Override
    public void applyRecord(long sequence, byte[] payload) {}

    @Override
    public void writeSnapshot(DataOutputStream output) {}

    @Override
    public void loadSnapshot(DataInputStream input) {}

    @Override
    public void startServing(OwnedLog log) {
      if (logName.equals("shop/broken")) {
        throw new IllegalStateException("Injected failure: log=" + logName);
      }
    }
  }

  @Test
  void showsMembersAndLogsWithoutAnOwner() throws Exception {
    runner.startCluster("");
    assertThat(runner.runSuccessfully("group list -o json").parseJson()).isEmpty();
    assertThat(runner.runCommand("group describe shop").assertExitCode(1).stderr())
        .contains("Group does not exist: group=shop");

    try (PuffinClient client =
        openCluster().createClientBuilder().setOperationTimeout(Duration.ofMinutes(1)).build()) {

      OwnerGroup.createBuilder(client, "shop", EmptyState::new)
          .setLogNames(List.of("shop/0", "shop/1", "shop/broken"))
          .setZone("a")
          .setAddress("host:80")
          .joinGroup()
          .join();

      runner.waitForOutput("group list", "shop +host:80 +1 +3 +1 +0");
      runner.waitForOutput(
          "group describe shop --prefix shop/",
          "host:80 +a +host:80 +active +[23] +2 +0",
          "shop/1 +host:80 +- +-");
      JsonNode json =
          runner.runSuccessfully("group describe shop --prefix shop/ -o json").parseJson();
      assertThat(json.get("logCount").asInt()).isEqualTo(3);
      assertThat(json.at("/logs/0/owner").asText()).isEqualTo("host:80");
    }

    runner.waitForOutput("group describe shop", "shop +host:80 +1 +3 +3 +0", "silent");
  }
}
