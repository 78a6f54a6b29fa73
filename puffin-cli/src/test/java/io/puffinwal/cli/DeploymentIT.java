package io.puffinwal.cli;

import static io.puffinwal.cli.NamedHostCluster.ZONES;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.access.CertificateAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes of addresses and certificates, and ZooKeeper outages, on a {@link NamedHostCluster}. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeploymentIT {
  private static final String WAIT_FOR_HEALTH = "cluster health --wait 2m";

  @TempDir private Path directory;
  private NamedHostCluster cluster;
  private CommandRunner runner;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new NamedHostCluster(directory);
    runner = cluster.getClientRunner();
    cluster.startProcesses();
    runner.runSuccessfully(WAIT_FOR_HEALTH);
  }

  @AfterEach
  void killCluster() {
    cluster.close();
  }

  @Test
  void setUpIsRepeatableAndHidesZooKeeperFilesFromOtherUsers() throws Exception {
    assertThat(cluster.initializeCluster())
        .contains("already exists", "PUFFIN_CLUSTER_ID=")
        .doesNotContain("Initialized", "node format");
    for (String path : List.of("zk1", "zk1/version-2")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(path)))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void writerAndTailContinueAfterNodesExchangeAddresses() throws Exception {
    String flags = " orders --timeout 5m --endpoints " + NamedHostCluster.formatNodeEndpoints();
    Process writer = cluster.startClient("log append" + flags);
    writer.outputWriter().append("first\n").flush();
    assertThat(writer.inputReader().readLine()).isEqualTo("0");
    Process tail = cluster.startClient("log read" + flags + " --follow");
    assertThat(tail.inputReader().readLine()).isEqualTo("first");

    cluster.restartNodes(1);
    writer.outputWriter().append("second\n").flush();
    for (int zone : ZONES) {
      // The count of refused handshakes shows that both clients have dialed stale addresses.
      cluster.waitUntilLogged("n" + zone, "(count=16)");
    }
    cluster.writeHosts("client.hosts", 1);

    assertThat(writer.inputReader().readLine()).isEqualTo("1");
    assertThat(tail.inputReader().readLine()).isEqualTo("second");
  }

  @Test
  void zooKeeperAdoptsRenewedCertificatesAndReportsUnusableOnes() throws Exception {
    Instant notAfter = Instant.now().plus(Duration.ofDays(30));
    cluster.replaceZooKeeperCertificates(notAfter);
    cluster.waitUntilExported(
        "puffin_tls_certificate_expiry_timestamp_seconds{certificate=\"zookeeper_server\"} "
            + (double) notAfter.getEpochSecond());
    // The gauge is the minimum over all servers, so it does not show that server 1 has reloaded.
    cluster.waitUntilLogged("zk1", "Reloaded TLS certificate");
    Files.writeString(directory.resolve("zookeeper-tls/zk1.pem"), "");
    cluster.waitUntilExported("puffin_tls_reload_failing{certificate=\"zookeeper_server\"} 1");
    // The authority backdates by an hour, so 3 minutes are less than 5% of the validity period.
    CertificateAuthority.openOrCreate(directory.resolve("tls"))
        .issueCertificate("operator", List.of(), Instant.now().plus(Duration.ofMinutes(3)));
    runner.runCommand("cluster health").assertExitCode(1);
    runner
        .waitForOutput(
            "cluster health", "TLS_FILES_UNUSABLE", "zk1.test", "SECURITY_WARNING", "CN=operator")
        .assertExitCode(1);

    // The next quorum needs new connections of server 1 and of the nodes, under the new authority.
    cluster.killProcess("zk2");
    cluster.killProcess("zk3");
    cluster.waitUntilExported("puffin_zookeeper_connected 0");
    cluster.startZooKeeper(2, "");

    cluster.waitUntilExported("puffin_zookeeper_connected 1");
    cluster.waitUntilExported("puffin_zookeeper_unavailable_servers 1");
    cluster.killProcess("zk1");
    CommandRunner.Result restart = runner.runCommand(NamedHostCluster.formatZooKeeperCommand(1));
    assertThat(restart.exitCode()).isNotZero();
    assertThat(restart.stderr()).contains("zk1.pem must contain PEM certificates");
  }

  @Test
  void zooKeeperRestartsWithZeroFilledTransactionLogs() throws Exception {
    runner.runCommand("log append orders", "first\n").assertExitCode(0);
    for (int zone : ZONES) {
      cluster.killProcess("zk" + zone);
      Files.write(directory.resolve("zk" + zone + "/version-2/log.ff00000001"), new byte[4 << 20]);
    }
    Files.write(directory.resolve("zk1/myid"), new byte[2]);
    cluster.waitUntilExported("puffin_zookeeper_connected 0");
    cluster.waitUntilExported("puffin_zookeeper_unavailable_servers 3");

    for (int zone : ZONES) {
      cluster.startZooKeeper(zone, "");
    }
    cluster.waitUntilExported("puffin_zookeeper_unavailable_servers 0");
    cluster.restartNodes(0);

    runner.runSuccessfully(WAIT_FOR_HEALTH);
    assertThat(runner.runSuccessfully("log read orders").stdout()).isEqualTo("first\n");
  }
}
