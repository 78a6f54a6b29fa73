package io.puffinwal.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.usage.RetentionLimits;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigReloaderTest {
  private static final String INITIAL =
      """
      nodeId: a1
      storage: {directory: data, capacity: 8GiB}
      zookeeper.connectString: 127.0.0.1:2181
      tls: {certificateFile: a.pem, privateKeyFile: a.pem, trustedCertificatesFile: ca.crt}
      limits:
        - {logPrefix: zürich/, maxRetainedBytes: 1MiB}
      access:
        - principal: ledger
          right: write
          logPrefix: ledger/
      """;
  private static final String CHANGED = INITIAL.replace("1MiB", "2MiB");

  @TempDir Path directory;
  private final List<ConfigReloader.Rules> changes = new ArrayList<>();
  private Path file;
  private ConfigReloader reloader;

  @BeforeEach
  void loadInitialFile() throws IOException {
    Files.createDirectory(directory.resolve("data"));
    file = Files.writeString(directory.resolve("node.yaml"), INITIAL);
    startReloader();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void acceptsByteOrderMarkAndCrlfWithoutFinalLineBreak(Charset charset) throws IOException {
    Files.write(file, ("\uFEFF" + CHANGED.strip().replace("\n", "\r\n")).getBytes(charset));

    assertChangeIsApplied();
  }

  @Test
  void noticesRenameWithTheSameSizeAndModificationTime() throws IOException {
    Path replacement = Files.writeString(directory.resolve("node.yaml.tmp"), CHANGED);
    Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(file));
    Files.delete(file);
    reloader.pollFile();
    assertThat(reloader.getError()).isNull();
    Files.move(replacement, file);

    assertChangeIsApplied();
  }

  @Test
  void followsSwappedDirectoryLink() throws IOException {
    Files.move(file, Files.createDirectory(directory.resolve("v1")).resolve("node.yaml"));
    Files.writeString(Files.createDirectory(directory.resolve("v2")).resolve("node.yaml"), CHANGED);
    Path link = Files.createSymbolicLink(directory.resolve("..data"), Path.of("v1"));
    Files.createSymbolicLink(file, Path.of("..data/node.yaml"));
    startReloader();

    Files.move(
        Files.createSymbolicLink(directory.resolve("..new"), Path.of("v2")),
        link,
        StandardCopyOption.ATOMIC_MOVE);

    assertChangeIsApplied();
  }

  @Test
  void keepsRulesForEveryTruncationOfTheFile() throws IOException {
    byte[] bytes = CHANGED.getBytes(StandardCharsets.UTF_8);
    for (int length = 0; length < bytes.length - 1; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      pollTwice();
      assertThat(changes).as("length=%d", length).isEmpty();
      assertThat(reloader.getError())
          .as("length=%d", length)
          .contains("node.yaml")
          .doesNotContain("\n");
    }

    Files.write(file, bytes);
    assertChangeIsApplied();
  }

  @Test
  void ignoresValidContentThatOnlyOneReadReturns() throws IOException {
    Files.writeString(file, INITIAL.replace("1MiB", "3MiB"));
    reloader.pollFile();
    Files.writeString(file, CHANGED);

    assertChangeIsApplied();
  }

  @Test
  void reportsMissingFileUntilThePreviousContentReturns() throws IOException {
    Files.delete(file);
    pollTwice();
    assertThat(reloader.getError()).contains("NoSuchFileException");

    Files.writeString(file, INITIAL);
    pollTwice();
    assertThat(reloader.getError()).isNull();
    assertThat(changes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{logPrefix: a, maxRetainedBytes: 5G} | node.yaml:7: maxRetainedBytes: invalid size",
        "{logPrefix: a, maxRetainedBytes: 0} | must be greater than 0",
        "{logPrefix: a*, maxRetainedBytes: 1GiB} | a prefix has no wildcards",
        "{logPrefix: zürich/, maxRetainedBytes: 1GiB} | has two limits",
        "{maxRetainedBytes: 1GiB} | logPrefix: this key is required"
      })
  void namesInvalidLimit(String item, String expectedError) throws IOException {
    Files.writeString(file, INITIAL.replace("access:", "  - " + item + "\naccess:"));
    pollTwice();

    assertThat(reloader.getError()).contains(expectedError);
    assertThat(changes).isEmpty();
  }

  @Test
  void keepsRulesWhenTheFileEndsInThePrefixOfANewRule() throws IOException {
    Files.writeString(
        file, INITIAL + "  - principal: sandbox\n    right: write\n    logPrefix: ledger/");
    pollTwice();

    assertThat(changes).isEmpty();
    assertThat(reloader.getError()).contains("node.yaml:13: logPrefix", "line break");
  }

  @Test
  void keepsLimitsWhenTheirKeyIsMissing() throws IOException {
    Files.writeString(file, INITIAL.replaceAll("limits:\n.*\n", ""));
    pollTwice();

    assertThat(changes).isEmpty();
    assertThat(reloader.getError()).contains("write 'limits: []'");
  }

  @Test
  void appliesTheConsumerCapAndKeepsItWhenTheFileIsCutOff() throws IOException {
    Files.writeString(file, INITIAL + "consumers:\n  maxHeldShare: 25%\n");
    pollTwice();
    Files.writeString(file, INITIAL + "consumers:\n  maxHeldShare: 2");
    pollTwice();
    assertThat(reloader.getError()).contains("'2' is not a percentage from 1% to 99%");
    Files.writeString(file, INITIAL);
    pollTwice();

    assertThat(reloader.getError()).contains("consumers.maxHeldShare", "is now missing");
    assertThat(changes).extracting(rules -> rules.limits().maxHeldShare()).containsExactly(0.25);
  }

  @Test
  void revokesRightAndKeepsLimitsWhenTheirKeyIsMissing() throws IOException {
    Files.writeString(file, INITIAL.replaceAll("limits:\n.*\n", "").replace("write", "read"));
    pollTwice();
    pollTwice();

    assertThat(changes)
        .containsExactly(
            new ConfigReloader.Rules(
                List.of(new AccessRule("ledger", AccessRule.Level.READ, "ledger/")),
                new RetentionLimits(Map.of("zürich/", 1L << 20), 0)));
    assertThat(reloader.getError()).contains("write 'limits: []'");

    Files.writeString(file, INITIAL);
    pollTwice();
    assertThat(changes.getLast().accessRules().getFirst().right())
        .isEqualTo(AccessRule.Level.WRITE);
    assertThat(reloader.getError()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "limits:\n  - {logPrefix: b/, maxRetainedBytes: 1MiB}\n",
        "limits: []\nzookeeper.secretFile: secret\n",
        "limits: []\nconsumers.maxHeldShare: 25%\n",
        "limits:\n  - {logPrefix: b/, maxRetainedBytes: 5G}\n",
        "unknownKey: 1\n",
        "  - principal: sandbox\n    right: write\n    logPrefix: ledger/"
      })
  void revokesLastRuleOfARefusedFile(String ending) throws IOException {
    String firstRule = INITIAL.replaceAll("limits:\n.*\n", "");
    Files.writeString(
        file,
        firstRule
            + """
              - {principal: tenant, right: write, logPrefix: tenant/}
            zookeeper.secretFile: secret
            consumers.maxHeldShare: 25%
            limits:
              - {logPrefix: tenant/, maxRetainedBytes: 1MiB}
            ...
            """);
    pollTwice();
    assertThat(reloader.getError()).isNull();
    RetentionLimits limits = changes.removeLast().limits();

    Files.writeString(file, firstRule + ending);
    pollTwice();
    pollTwice();

    assertThat(reloader.getError()).isNotNull();
    assertThat(changes)
        .containsExactly(
            new ConfigReloader.Rules(
                List.of(new AccessRule("ledger", AccessRule.Level.WRITE, "ledger/")), limits));
  }

  @Test
  void narrowsLastRuleWithoutFinalLineBreak() throws IOException {
    Files.writeString(file, INITIAL.strip() + "eu/");
    pollTwice();

    assertThat(changes)
        .flatExtracting(ConfigReloader.Rules::accessRules)
        .containsExactly(new AccessRule("ledger", AccessRule.Level.WRITE, "ledger/eu/"));
  }

  @Test
  void keepsRulesOfAFileThatIsPreparedForPlaintext() throws IOException {
    Files.writeString(file, INITIAL.split("tls:", 2)[0] + "access: []\n...\n");
    pollTwice();

    assertThat(changes).isEmpty();
    assertThat(reloader.getError()).contains("needs a restart");
  }

  @Test
  void reportsOversizedFile() throws IOException {
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      output.setLength(3L << 30);
    }
    pollTwice();

    assertThat(reloader.getError()).contains("node.yaml is too large");
  }

  @Test
  void reportsFileWithTooManyValues() throws IOException {
    Files.writeString(file, "access: [" + "a,".repeat(1_000_000) + "]");
    pollTwice();

    assertThat(reloader.getError()).contains("node.yaml is too large");
  }

  @Test
  void appliesChangeThatCannotBeRecorded() throws IOException {
    Path obstacle = Files.createDirectory(directory.resolve("data/accepted-settings.tmp"));
    Files.writeString(file, INITIAL.replace("write", "read"));
    pollTwice();
    assertThat(changes).hasSize(1);
    assertThat(reloader.getError()).contains("cannot be recorded");

    Files.delete(obstacle);
    pollTwice();
    assertThat(reloader.getError()).isNull();
  }

  private void assertChangeIsApplied() {
    pollTwice();
    pollTwice();
    assertThat(reloader.getError()).isNull();
    assertThat(changes).hasSize(1);
    assertThat(changes.getFirst().limits().maxBytesByPrefix())
        .isEqualTo(Map.of("zürich/", 2L << 20));
    assertThat(changes.getFirst().accessRules())
        .containsExactly(new AccessRule("ledger", AccessRule.Level.WRITE, "ledger/"));
  }

  private void startReloader() {
    NodeConfig config = NodeConfigLoader.loadConfig(file, Map.of());
    reloader = new ConfigReloader(config, TruncationGuard.open(config), changes::add);
  }

  private void pollTwice() {
    reloader.pollFile();
    reloader.pollFile();
  }
}
