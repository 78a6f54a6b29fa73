package io.puffinwal.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.server.quota.Quota;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotaConfigTest {
  private static final String REQUIRED =
      """
      nodeId: a1
      storage: {directory: ., capacity: 8GiB}
      zookeeper.connectString: 127.0.0.1:2181
      """;

  @Test
  void readsEachLimitByItself() {
    assertThat(
            parseQuotas(
                """
                [{logPrefix: "", maxSpaceShare: 100%},
                 {logPrefix: a/, maxLogsPerNode: 5000, maxBytesPerSecondPerNode: 10MiB}]"""))
        .containsExactly(new Quota("", 100, 0, 0), new Quota("a/", 0, 5000, 10 << 20));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [{logPrefix: a/}]                                 | the quota for 'a/' has no limit
          [{maxSpaceShare: 5%}]                             | logPrefix: this key is required
          [{logPrefix: a/*, maxSpaceShare: 5%}]             | a prefix has no wildcards
          [{logPrefix: "a\\tb", maxSpaceShare: 5%}]         | logPrefix:
          [{logPrefix: a/, maxSpaceShare: 0.2}]             | maxSpaceShare: '0.2' is not a whole percentage
          [{logPrefix: a/, maxSpaceShare: 101%}]            | '101%' is not a whole percentage
          [{logPrefix: a/, maxLogsPerNode: 0}]              | maxLogsPerNode: '0' is not a number from 1
          [{logPrefix: a/, maxBytesPerSecondPerNode: 0MiB}] | must be greater than 0
          [{logPrefix: a/, maxBytesPerSecondPerNode: 100}]  | maxBytesPerSecondPerNode:
          [{logPrefix: a/, maxLogs: 5}]                     | unknown key 'maxLogs'
          [{logPrefix: a/, maxLogsPerNode: 5}, {logPrefix: a/, maxSpaceShare: 5%}] | 'a/' has two quotas
          20%                                               | expected a list
          """)
  void namesTheLineAndTheProblem(String list, String expectedProblem) {
    assertThatThrownBy(() -> parseQuotas(list))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("node.yaml:4", expectedProblem);
  }

  @Test
  void boundsTheNumberOfQuotas() {
    String list =
        IntStream.rangeClosed(0, Quota.MAX_COUNT)
            .mapToObj("{logPrefix: team%d/, maxSpaceShare: 1%%}"::formatted)
            .collect(Collectors.joining(",", "[", "]"));

    assertThatThrownBy(() -> parseQuotas(list))
        .hasMessageContaining("257 quotas; the limit is 256");
  }

  private static List<Quota> parseQuotas(String list) {
    String text = REQUIRED + "quotas: " + list.replace('\n', ' ') + "\n";
    return NodeConfigLoader.parseConfig(new ConfigSource(Path.of("node.yaml"), text, Map.of()))
        .limits()
        .quotas();
  }
}
