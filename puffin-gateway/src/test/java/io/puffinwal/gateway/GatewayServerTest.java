package io.puffinwal.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import io.puffinwal.gateway.v1.GatewayGrpc;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayServerTest extends GatewayFixture {
  @Test
  void servesHealthAndReflection() throws Exception {
    var check = HealthCheckRequest.newBuilder().setService(GatewayGrpc.SERVICE_NAME).build();
    assertThat(HealthGrpc.newBlockingStub(channel).check(check).getStatus())
        .isEqualTo(ServingStatus.SERVING);

    var reflection =
        new TestStream<>(channel, ServerReflectionGrpc.getServerReflectionInfoMethod());
    reflection.call.sendMessage(ServerReflectionRequest.newBuilder().setListServices("").build());
    assertThat(reflection.takeResponse().getListServicesResponse().getServiceList())
        .map(ServiceResponse::getName)
        .contains("puffinwal.v1.Gateway");
  }

  @Test
  void refusesPlaintextBeyondLoopback() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> GatewayServer.checkPlaintextAddress(new InetSocketAddress(0)))
        .withMessageContaining("mutual TLS");
  }

  @Test
  void replacesOnlyAStaleUnixSocket(@TempDir Path directory) throws Exception {
    var address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address).close();
    Path file = Files.writeString(directory.resolve("file"), "content");

    try (var _ = new GatewayServer(client, address, null, true, LIMITS)) {
      assertThatIOException()
          .isThrownBy(() -> new GatewayServer(client, address, null, true, LIMITS));
      SocketChannel.open(address).close();
    }
    assertThatIOException()
        .isThrownBy(
            () -> new GatewayServer(client, UnixDomainSocketAddress.of(file), null, true, LIMITS));
    assertThat(file).hasContent("content");
  }
}
