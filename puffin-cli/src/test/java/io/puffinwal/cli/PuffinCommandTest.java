package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.access.CertificateAuthority;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.disk.FileDisk;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Argument handling, without a cluster. */
class PuffinCommandTest {
  private final StringWriter stdout = new StringWriter();
  private final StringWriter stderr = new StringWriter();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "log | Missing required subcommand",
        "log rea x | Did you mean: log read",
        "log read x -e ADDRESS --timeout 5 | invalid duration '5'",
        "log read x -e ADDRESS --from -1 | invalid sequence '-1'",
        "log read x -e ADDRESS --output yaml | yaml",
        "log read x -e no-port | no-port",
        "log read x -e ADDRESS --tls-ca ca.crt | --tls-certificate is required",
        "cluster status -e no-port | no-port",
        "cluster init --zookeeper ADDRESS --node a1 | invalid node 'a1'",
        "node add a1=a/host -e ADDRESS | Invalid address 'host'",
        "local start --directory DIRECTORY --node-capacity 8 | invalid size '8'",
        "zookeeper start --id 2 --ensemble 1=ADDRESS --directory DIRECTORY | --id 2 is not in --ensemble",
        "certificate issue --node a1 --directory DIRECTORY | --node needs --host"
      })
  void reportsUsageErrorWithoutStackTrace(
      String commandLine, String expectedMessage, @TempDir Path directory) throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String arguments =
          commandLine
              .replace("ADDRESS", "127.0.0.1:" + listener.getLocalPort())
              .replace("DIRECTORY", directory.toString());
      assertThat(executeCommand(arguments)).isEqualTo(2);
    }
    assertThat(directory).isEmptyDirectory();
    assertThat(stderr.toString())
        .startsWith("error: ")
        .contains(expectedMessage)
        .doesNotContain("\tat ");
    assertThat(stdout.toString()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "zone: a | 0 | is valid: nodeId=a1",
        "zone: a | 0 | warning: The node has TLS, but anyone who reaches ZooKeeper",
        "zookeeper.tls: {keyStoreFile: puffin-node-a1.pem, trustStoreFile: ca.crt} | 2 | serves both",
        "storage.cacheSize: 900TiB | 2 | Not enough memory",
        "zone: [a] | 2 | node.yaml:8: zone",
        "advertisedAddress: localhost:7400 | 2 | does not name host=localhost",
        "zookeeper.secretFile: absent | 2 | Cannot read ZooKeeper secret file",
        "zookeeper.secretFile: huge | 2 | huge is too large",
        "zookeeper.tls: {keyStoreFile: huge, trustStoreFile: ca.crt} | 2 | huge is too large"
      })
  void checksConfigurationAndItsFiles(
      String lastLine, int expectedExitCode, String expectedOutput, @TempDir Path directory)
      throws IOException {
    CertificateAuthority.openOrCreate(directory).issueNodeCertificate("a1", List.of("127.0.0.1"));
    try (var huge = new RandomAccessFile(directory.resolve("huge").toFile(), "rw")) {
      huge.setLength(3L << 30);
    }
    String text =
        """
        nodeId: a1
        storage: {directory: data, capacity: 1GiB, allowVolatile: true}
        zookeeper.connectString: 127.0.0.1:2181
        allowPlaintext: true
        tls.certificateFile: puffin-node-a1.pem
        tls.privateKeyFile: puffin-node-a1.pem
        tls.trustedCertificatesFile: ca.crt
        """;
    Path file = Files.writeString(directory.resolve("node.yaml"), text + lastLine);

    assertThat(executeCommand("node check --config " + file)).isEqualTo(expectedExitCode);
    assertThat(stdout.toString() + stderr).contains(expectedOutput);
    assertThat(directory.resolve("data")).doesNotExist();
  }

  @Test
  void checkReportsReadableRecordsAndChangesNoMode(@TempDir Path directory) throws IOException {
    Path dataDirectory = directory.resolve("data");
    DataDirectory.format(
        dataDirectory, new UUID(1, 1), "a1", StoreSettings.createDefault(64 << 20));
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "nodeId: a1\nstorage: {directory: data, capacity: 64MiB, allowVolatile: true}\nzookeeper.connectString: 127.0.0.1:2181\n");
    assertThat(executeCommand("node check --config " + file)).isZero();
    assertThat(stderr.toString()).isEmpty();
    var mode = PosixFilePermissions.fromString("rwxr-xr-x");
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.toList()) {
        Files.setPosixFilePermissions(path, mode);
      }
    }

    assertThat(executeCommand("node check --config " + file)).isZero();

    assertThat(stderr.toString()).contains("Other users can access", "chmod go= " + dataDirectory);
    assertThat(Files.getPosixFilePermissions(dataDirectory)).isEqualTo(mode);
  }

  @Test
  void checkRefusesTheDirectoryOfAnotherNodeEvenWhileItIsLocked(@TempDir Path directory)
      throws IOException {
    Path dataDirectory = directory.resolve("data");
    DataDirectory.format(
        dataDirectory, new UUID(1, 1), "b1", StoreSettings.createDefault(64 << 20));
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "nodeId: a1\nstorage: {directory: data, capacity: 64MiB, allowVolatile: true}\nzookeeper.connectString: 127.0.0.1:2181\n");

    try (FileDisk _ = FileDisk.open(dataDirectory, Runnable::run)) {
      assertThat(executeCommand("node check --config " + file)).isEqualTo(1);
    }
    assertThat(stderr.toString()).contains("belongs to node b1");
  }

  @Test
  void checkRefusesAMountOnWhichTheNodeWouldNotStart(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "nodeId: a1\nstorage: {directory: /dev/shm/absent, capacity: 1GiB}\nzookeeper.connectString: 127.0.0.1:2181\n");

    assertThat(executeCommand("node check --config " + file)).isEqualTo(1);
    assertThat(stderr.toString()).contains("volatile file system");
  }

  @ParameterizedTest
  @ValueSource(strings = {"recover", "delete", "truncate --below 1"})
  void reportsUnknownOutcomeIfATakeoverTimesOut(String subcommand) throws IOException {
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String flags = " x --yes --timeout 100ms -e 127.0.0.1:" + listener.getLocalPort();

      assertThat(executeCommand("log " + subcommand + flags)).isEqualTo(3);
    }
    assertThat(stderr.toString()).contains("may or may not be fenced");
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void printsHelpForEverySubcommand(String name) {
    assertThat(executeCommand(name + " --help")).isZero();
    assertThat(stdout.toString())
        .startsWith("Usage: puffin " + name)
        .doesNotContain("${", "%n", "null");
  }

  @Test
  void printsCompletionScriptWithNestedFlags() {
    assertThat(executeCommand("completion")).isZero();
    assertThat(stdout.toString()).contains("complete -F", "decommission", "--follow");
  }

  static Stream<String> listCommandNames() {
    return listSubcommands(PuffinCommand.createCommandLine())
        .map(command -> command.getCommandSpec().qualifiedName().replaceFirst("puffin ", ""));
  }

  private static Stream<CommandLine> listSubcommands(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .flatMap(child -> Stream.concat(Stream.of(child), listSubcommands(child)));
  }

  private int executeCommand(String commandLine) {
    return PuffinCommand.createCommandLine()
        .setOut(new PrintWriter(stdout))
        .setErr(new PrintWriter(stderr))
        .execute(commandLine.split(" ", -1));
  }
}
