package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void takesTheIdFromTheEnvironmentUnlessItIsSet() {
    var environment = Map.of("PUFFIN_CLUSTER_ID", cluster.getClusterId() + "\n");
    PuffinClientBuilder builder = otherCluster.createBuilder();

    try (PuffinClient client = builder.buildInEnvironment(environment)) {
      assertThatThrownBy(client.openWriter("log")::join)
          .hasCauseInstanceOf(RequestRefusedException.class);
    }
    try (PuffinClient client =
        builder.setClusterId(otherCluster.getClusterId()).buildInEnvironment(environment)) {
      assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "production",
        "7c9e6679-7425-40de-944b-e07fc1f90ae",
        "00000000-0000-0000-0000-000000000000"
      })
  void refusesAMalformedIdInTheEnvironment(String value) {
    assertThatThrownBy(
            () ->
                cluster
                    .createBuilder()
                    .buildInEnvironment(Map.of("PUFFIN_CLUSTER_ID", value))
                    .close())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("PUFFIN_CLUSTER_ID", value);
  }

  @Test
  void connectsThroughTheOnlyReachableLoopbackEndpoint() throws IOException {
    try (Socket socket = bindRefusingSocket();
        ServerSocket silentServer = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        PuffinClient client =
            createBuilder(
                    socket,
                    "localhost:" + silentServer.getLocalPort() + "," + cluster.getAddress("a"))
                .build()) {
      assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
    }
  }

  @Test
  void connectsThroughTheOnlyReachableEndpointOfThePinnedCluster() throws IOException {
    try (Socket socket = bindRefusingSocket();
        PuffinClient client =
            createBuilder(socket, cluster.getAddress("a"))
                .setClusterId(cluster.getClusterId())
                .build()) {
      assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
    }
  }

  @Test
  void usesNoOtherClusterWhileThePinnedOneIsDown() throws IOException {
    String otherEndpoints =
        String.join(
            ",",
            otherCluster.getAddress("a"),
            otherCluster.getAddress("b"),
            otherCluster.getAddress("c"));
    try (Socket socket = bindRefusingSocket();
        PuffinClient client =
            createBuilder(socket, otherEndpoints)
                .setClusterId(cluster.getClusterId())
                .setOperationTimeout(Duration.ofSeconds(2))
                .build()) {
      assertThatThrownBy(client.openWriter("log")::join)
          .hasCauseInstanceOf(UnavailableException.class);
    }
  }

  /** A bound socket that does not listen refuses connections. */
  private static Socket bindRefusingSocket() throws IOException {
    Socket socket = new Socket();
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return socket;
  }

  private static PuffinClientBuilder createBuilder(Socket unreachable, String otherEndpoints) {
    return PuffinClient.createBuilder(
            "127.0.0.1:" + unreachable.getLocalPort() + "," + otherEndpoints)
        .setOperationTimeout(Duration.ofMinutes(1));
  }

  private PuffinClientBuilder createMixedBuilder() {
    return PuffinClient.createBuilder(cluster.getAddress("a") + "," + otherCluster.getAddress("b"))
        .setOperationTimeout(Duration.ofMinutes(1));
  }
}
