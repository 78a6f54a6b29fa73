package io.puffinwal.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlertRulesTest {
  private static final Path DIRECTORY =
      Path.of(System.getProperty("puffin.home"), "deploy/monitoring");

  @ParameterizedTest
  @ValueSource(strings = {"alerts", "group-alerts", "backup-alerts"})
  void passesPromtoolTests(String baseName) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "promtool"))),
        "promtool is not on the PATH");

    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", baseName + "-test.yaml")
            .directory(DIRECTORY.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(promtool.waitFor()).as(output).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts", "group-alerts", "backup-alerts"})
  void everyAlertFiresInSomeTest(String baseName) throws IOException {
    assertThat(findNames(baseName + "-test.yaml", "alertname=\"(\\w+)\""))
        .isNotEmpty()
        .isEqualTo(findNames(baseName + ".yaml", "- alert: (\\w+)"));
  }

  private static Set<String> findNames(String fileName, String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(DIRECTORY.resolve(fileName)))
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }
}
