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
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "An unknown endpoint may belong to the client's own cluster, which is down",
      withExceptions = AssertionError.class)
  void connectsThroughTheOnlyReachableEndpoint() throws IOException {
    try (Socket socket = bindRefusingSocket();
        PuffinClient client =
            createBuilder(socket, cluster.getAddress("a"))
                .setOperationTimeout(Duration.ofSeconds(10))
                .build()) {
      assertThat(client.openWriter("log").handle((writer, failure) -> failure).join()).isNull();
    }
  }

  @Test
  void connectsThroughTheOnlyReachableEndpointIfTheOtherIsRetired() throws IOException {
    try (Socket socket = bindRefusingSocket()) {
      cluster.changeState(state -> state.addFormerAddress("127.0.0.1:" + socket.getLocalPort()));
      try (PuffinClient client = createBuilder(socket, cluster.getAddress("a")).build()) {
        assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
      }
    }
  }

  @Test
  void connectsThroughTheOnlyReachableEndpointIfTheOtherIsAnAliasOfANode() throws IOException {
    try (Socket socket = bindRefusingSocket()) {
      String address = "localhost:" + socket.getLocalPort();
      cluster.changeState(state -> state.withNode(state.getNode("c").withAddress(address)));
      try (PuffinClient client = createBuilder(socket, cluster.getAddress("a")).build()) {
        assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
      }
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
  void connectsIfAMajorityOfTheEndpointsBelongsToTheCluster() throws IOException {
    try (Socket socket = bindRefusingSocket();
        PuffinClient client =
            createBuilder(socket, cluster.getAddress("a") + "," + cluster.getAddress("b"))
                .build()) {
      assertThat(client.openWriter("log").join().getEpoch()).isEqualTo(1);
    }
  }

  @Test
  void usesNoClusterThatAMajorityOfTheEndpointsDoesNotConfirm() throws IOException {
    try (Socket socket = bindRefusingSocket();
        PuffinClient client =
            createBuilder(socket, otherCluster.getAddress("a"))
                .setOperationTimeout(Duration.ofSeconds(3))
                .build()) {
      assertThatThrownBy(client.openWriter("log")::join)
          .hasCauseInstanceOf(UnavailableException.class);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A reused address cannot be distinguished from a retired one while it is unreachable",
      withExceptions = AssertionError.class)
  void usesNoOtherClusterThatHasFormerlyUsedAllUnreachableEndpoints() throws IOException {
    try (Socket socket = bindRefusingSocket()) {
      otherCluster.changeState(
          state -> state.addFormerAddress("127.0.0.1:" + socket.getLocalPort()));
      try (PuffinClient client = createBuilder(socket, otherCluster.getAddress("a")).build()) {
        assertThat(client.openWriter("log").handle((writer, failure) -> failure).join())
            .isNotNull();
      }
    }
  }

  @Test
  void usesNoClusterThatOnlyAFormerAddressConfirms() throws IOException {
    try (Socket former = bindRefusingSocket();
        Socket unknown = bindRefusingSocket()) {
      String formerAddress = "127.0.0.1:" + former.getLocalPort();
      otherCluster.changeState(state -> state.addFormerAddress(formerAddress));
      try (PuffinClient client =
          createBuilder(unknown, formerAddress + "," + otherCluster.getAddress("a"))
              .setOperationTimeout(Duration.ofSeconds(3))
              .build()) {
        assertThatThrownBy(client.openWriter("log")::join)
            .hasCauseInstanceOf(UnavailableException.class);
      }
    }
  }

  @Test
  void connectsIfTheOtherEndpointsAreRetiredAndOnePerZoneRemains() throws IOException {
    assertThat(openWithThreeUnreachableEndpoints(cluster)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A cluster that is down cannot be distinguished from retired addresses",
      withExceptions = AssertionError.class)
  void usesNoOtherClusterWhoseEndpointsAreAllListed() throws IOException {
    assertThat(openWithThreeUnreachableEndpoints(otherCluster)).isFalse();
  }

  private static boolean openWithThreeUnreachableEndpoints(StubCluster target) throws IOException {
    try (Socket first = bindRefusingSocket();
        Socket second = bindRefusingSocket();
        Socket third = bindRefusingSocket();
        PuffinClient client =
            createBuilder(
                    first,
                    String.join(
                        ",",
                        "127.0.0.1:" + second.getLocalPort(),
                        "127.0.0.1:" + third.getLocalPort(),
                        target.getAddress("a"),
                        target.getAddress("b"),
                        target.getAddress("c")))
                .build()) {
      return client.openWriter("log").handle((writer, failure) -> failure == null).join();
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
