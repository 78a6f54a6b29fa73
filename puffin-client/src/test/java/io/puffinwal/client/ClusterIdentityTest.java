package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client whose endpoints belong to two clusters. */
@Timeout(120)
final class ClusterIdentityTest {
  @AutoClose private final StubCluster cluster = new StubCluster();
  @AutoClose private final StubCluster otherCluster = new StubCluster();

  ClusterIdentityTest() throws IOException {}

  @Test
  void refusesEndpointsOfDifferentClusters() {
    for (int count = 0; count < 10; count++) {
      try (PuffinClient client = createMixedBuilder().build()) {
        assertThatThrownBy(client.openWriter("log")::join)
            .cause()
            .isInstanceOf(RequestRefusedException.class)
            .hasMessageContaining(
                cluster.getAddress("a") + " has clusterId=" + cluster.getClusterId())
            .hasMessageContaining(otherCluster.getClusterId().toString());
      }
    }
  }

  @Test
  void usesOnlyThePinnedCluster() {
    otherCluster.setResponseFilter(response -> null);
    for (int count = 0; count < 10; count++) {
      try (PuffinClient client =
          createMixedBuilder().setClusterId(cluster.getClusterId()).build()) {
        assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
      }
    }
  }

  @Test
  void refusesAClusterOtherThanThePinnedOne() {
    try (PuffinClient client =
        otherCluster.createBuilder().setClusterId(cluster.getClusterId()).build()) {
      assertThatThrownBy(client.openWriter("log")::join)
          .hasCauseInstanceOf(RequestRefusedException.class);
    }
  }

  @Test
  void connectsThroughTheOnlyReachableEndpoint() throws IOException {
    // A bound socket that does not listen refuses connections.
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String endpoints = "127.0.0.1:" + socket.getLocalPort() + "," + cluster.getAddress("a");
      try (PuffinClient client = PuffinClient.createBuilder(endpoints).build()) {
        assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
      }
    }
  }

  private PuffinClientBuilder createMixedBuilder() {
    return PuffinClient.createBuilder(cluster.getAddress("a") + "," + otherCluster.getAddress("b"))
        .setOperationTimeout(Duration.ofMinutes(1));
  }
}
