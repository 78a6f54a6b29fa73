package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodePrefixIT extends CommandClusterFixture {
  @Test
  void clientsAndAdminCommandsVerifyNodesByTheGivenPrefix() throws Exception {
    runner.startCluster("--tls");
    runner.setVariable("PUFFIN_TLS_NODE_PREFIX", "wal-node-");

    for (String command : new String[] {"log list", "cluster status"}) {
      runner.waitForOutput(command + " --timeout 5s", "expectedPrefix='wal-node-'");
      assertThat(runner.runCommand(command + " --tls-node-prefix puffin-").exitCode()).isZero();
    }
  }
}
