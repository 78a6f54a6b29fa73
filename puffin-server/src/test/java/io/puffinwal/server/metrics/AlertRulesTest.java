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
import org.junit.jupiter.api.Test;

class AlertRulesTest {
  private static final Path DIRECTORY =
      Path.of(System.getProperty("puffin.home"), "deploy/monitoring");

  @Test
  void passesPromtoolTests() throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "promtool"))),
        "promtool is not on the PATH");

    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", "alerts-test.yaml")
            .directory(DIRECTORY.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(promtool.waitFor()).as(output).isZero();
  }

  @Test
  void everyAlertFiresInSomeTest() throws IOException {
    assertThat(findNames("alerts-test.yaml", "alertname=\"(\\w+)\""))
        .isNotEmpty()
        .isEqualTo(findNames("alerts.yaml", "- alert: (\\w+)"));
  }

  private static Set<String> findNames(String fileName, String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(DIRECTORY.resolve(fileName)))
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }
}
