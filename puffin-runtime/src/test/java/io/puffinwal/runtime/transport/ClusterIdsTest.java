package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.message.Hello;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** No test opens a connection. */
class ClusterIdsTest {
  private static final List<String> MIXED_ENDPOINTS = List.of("127.0.0.1:7400", "192.0.2.1:7400");

  @Test
  void requiresNoIdOnLoopback() {
    List<String> endpoints = List.of("localhost:7400", "127.9.9.9:7400", "[::1]:7400");

    assertThat(ClusterIds.requireClusterId(null, endpoints)).isEqualTo(Hello.ANY_CLUSTER);
  }

  @Test
  void requiresTheIdIfOneEndpointIsNotLoopback() {
    UUID clusterId = new UUID(1, 2);

    assertThat(ClusterIds.requireClusterId(clusterId, MIXED_ENDPOINTS)).isEqualTo(clusterId);
    assertThatThrownBy(() -> ClusterIds.requireClusterId(null, MIXED_ENDPOINTS))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(
            "192.0.2.1:7400",
            "PUFFIN_CLUSTER_ID",
            "--cluster-id",
            "setClusterId",
            "cluster status");
  }
}
