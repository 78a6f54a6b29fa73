package io.puffinwal.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.fault.Signals;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.server.access.CertificateAuthority;
import io.puffinwal.testing.LoopbackSubnets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Three nodes and three ZooKeeper servers as a container platform runs them: host names from a
 * private hosts file, one loopback address per process, TLS files behind symbolic links, and no
 * directory from which a native library can be loaded.
 */
final class NamedHostCluster implements AutoCloseable {
  static final List<Integer> ZONES = List.of(1, 2, 3);

  private static final int NODE_PORT = 19400;
  private static final int ADMIN_PORT = 19401;
  private static final int ZOOKEEPER_PORT = 19181;
  private static final String CONNECT_STRING = joinZones("zk%1$d.test:" + ZOOKEEPER_PORT, ",");

  private final Path directory;
  private final String subnet = LoopbackSubnets.choosePrefix();
  private final CommandRunner serverRunner;
  private final CommandRunner clientRunner;
  private final Map<String, Process> processes = new HashMap<>();

  NamedHostCluster(Path directory) {
    this.directory = directory;
    serverRunner = createRunner("server.hosts");
    clientRunner = createRunner("client.hosts");
  }

  CommandRunner getClientRunner() {
    return clientRunner;
  }

  void startProcesses() throws Exception {
    writeHosts("server.hosts", 0);
    writeHosts("client.hosts", 0);
    Files.writeString(directory.resolve("secret"), "0123456789abcdef\n");
    var authority = CertificateAuthority.openOrCreate(directory.resolve("tls"));
    authority.issueCertificate("operator", List.of());
    replaceZooKeeperCertificates(Instant.now().plus(Duration.ofDays(365)));
    for (int zone : ZONES) {
      authority.issueNodeCertificate("n" + zone, List.of("n" + zone + ".test", "nodes.test"));
      startZooKeeper(zone, "--bootstrap");
    }
    assertThat(initializeCluster()).contains("Initialized cluster", "puffin node format");
    for (int zone : ZONES) {
      writeConfig(zone, 0);
      serverRunner.runSuccessfully("node format --config n%d.yaml".formatted(zone));
    }
    restartNodes(0);
  }

  /** Runs {@code cluster init} and returns its output. */
  String initializeCluster() throws Exception {
    return clientRunner
        .runSuccessfully(
            "cluster init --partitions 8 --timeout 2m --zookeeper-secret-file secret --zookeeper %s %s %s"
                .formatted(
                    CONNECT_STRING,
                    formatTlsFlags("client"),
                    joinZones("--node n%1$d=z%1$d/n%1$d.test:" + NODE_PORT, " ")))
        .stdout();
  }

  /** Restarts all nodes with their addresses rotated by {@code offset}, unknown to clients. */
  void restartNodes(int offset) throws IOException {
    ZONES.forEach(zone -> killProcess("n" + zone));
    writeHosts("server.hosts", offset);
    for (int zone : ZONES) {
      writeConfig(zone, offset);
      startProcess("n" + zone, "node start --config n%d.yaml".formatted(zone));
    }
  }

  /** The name of all nodes has a first address on which nothing listens. */
  void writeHosts(String fileName, int offset) throws IOException {
    StringBuilder text = new StringBuilder(subnet + "99 nodes.test\n");
    for (int zone : ZONES) {
      text.append("%s n%d.test nodes.test\n".formatted(getNodeAddress(zone, offset), zone));
      text.append("%s%d zk%d.test\n".formatted(subnet, 10 + zone, zone));
    }
    Path temporaryFile = Files.writeString(directory.resolve("hosts.tmp"), text);
    Files.move(temporaryFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Replaces ZooKeeper's authority and all its certificates by swapping one symbolic link. */
  void replaceZooKeeperCertificates(Instant serverNotAfter) throws IOException {
    Path target = Files.createTempDirectory(directory, "zookeeper-tls");
    var authority = CertificateAuthority.openOrCreate(target);
    authority.issueCertificate("client", List.of());
    for (int zone : ZONES) {
      authority.issueCertificate("zk" + zone, List.of("zk" + zone + ".test"), serverNotAfter);
    }
    Path link = Files.createSymbolicLink(directory.resolve("link.tmp"), target);
    Files.move(link, directory.resolve("zookeeper-tls"), StandardCopyOption.ATOMIC_MOVE);
  }

  void startZooKeeper(int zone, String flags) throws IOException {
    startProcess("zk" + zone, formatZooKeeperCommand(zone) + " " + flags);
  }

  static String formatZooKeeperCommand(int zone) {
    return "zookeeper start --id %1$d --directory zk%1$d --ensemble %2$s %3$s"
        .formatted(
            zone,
            joinZones("%1$d=zk%1$d.test:" + ZOOKEEPER_PORT, ","),
            formatTlsFlags("zk" + zone));
  }

  /** Starts a command that must run until the cluster is closed. */
  Process startClient(String commandLine) throws IOException {
    Process process = clientRunner.startCommand(commandLine);
    processes.put(commandLine, process);
    return process;
  }

  void killProcess(String name) {
    Process process = processes.remove(name);
    if (process != null) {
      Signals.killProcess(process);
    }
  }

  void waitUntilLogged(String name, String expectedText) throws Exception {
    while (!Files.readString(directory.resolve(name + ".log")).contains(expectedText)) {
      waitForNextPoll();
    }
  }

  /** Waits until every node exports {@code expectedSample}. */
  void waitUntilExported(String expectedSample) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      for (int zone : ZONES) {
        URI uri = URI.create("http://%s:%d/metrics".formatted(subnet + zone, ADMIN_PORT));
        HttpRequest request = HttpRequest.newBuilder(uri).build();
        while (!client
            .send(request, HttpResponse.BodyHandlers.ofString())
            .body()
            .contains("\n" + expectedSample)) {
          waitForNextPoll();
        }
      }
    }
  }

  @Override
  public void close() {
    List.copyOf(processes.keySet()).forEach(this::killProcess);
  }

  private void waitForNextPoll() throws InterruptedException {
    processes.forEach(
        (name, process) -> assertThat(process.isAlive()).as("%s is running", name).isTrue());
    Thread.sleep(100);
  }

  private void startProcess(String name, String commandLine) throws IOException {
    processes.put(name, serverRunner.startServer(commandLine, directory.resolve(name + ".log")));
  }

  private CommandRunner createRunner(String hostsFileName) {
    CommandRunner runner = new CommandRunner(directory);
    // Netty cannot create its libraries in a regular file, which has the effect of a noexec mount.
    runner.setVariable(
        "JDK_JAVA_OPTIONS",
        "-Dio.netty.native.workdir=%1$s -Djdk.net.hosts.file=%1$s -Dorg.slf4j.simpleLogger.log.%2$s=info"
            .formatted(hostsFileName, TlsFiles.class.getName()));
    runner.setVariable("PUFFIN_ENDPOINTS", "nodes.test:" + NODE_PORT);
    runner.setVariable("PUFFIN_TLS_CERTIFICATE", "tls/operator.pem");
    runner.setVariable("PUFFIN_TLS_KEY", "tls/operator.pem");
    runner.setVariable("PUFFIN_TLS_CA", "tls/ca.crt");
    return runner;
  }

  private void writeConfig(int zone, int offset) throws IOException {
    Files.writeString(
        directory.resolve("n" + zone + ".yaml"),
        """
        nodeId: n%1$d
        listenAddress: %2$s:%3$d
        advertisedAddress: n%1$d.test:%3$d
        warmUpDuration: 0
        admin: {address: "%2$s:%4$d", useTls: false}
        storage: {directory: n%1$d, capacity: 256MiB}
        zookeeper:
          connectString: %5$s
          secretFile: secret
          tls: {keyStoreFile: zookeeper-tls/client.pem, trustStoreFile: zookeeper-tls/ca.crt}
        tls:
          certificateFile: tls/puffin-node-n%1$d.pem
          privateKeyFile: tls/puffin-node-n%1$d.pem
          trustedCertificatesFile: tls/ca.crt
        access:
          - {principal: operator, right: admin, logPrefix: ""}
        """
            .formatted(zone, getNodeAddress(zone, offset), NODE_PORT, ADMIN_PORT, CONNECT_STRING));
  }

  static String formatNodeEndpoints() {
    return joinZones("n%1$d.test:" + NODE_PORT, ",");
  }

  private String getNodeAddress(int zone, int offset) {
    return subnet + (1 + (zone + offset) % ZONES.size());
  }

  private static String formatTlsFlags(String principal) {
    return "--zookeeper-key-store zookeeper-tls/%s.pem --zookeeper-trust-store zookeeper-tls/ca.crt"
        .formatted(principal);
  }

  private static String joinZones(String format, String separator) {
    return ZONES.stream().map(format::formatted).collect(joining(separator));
  }
}
