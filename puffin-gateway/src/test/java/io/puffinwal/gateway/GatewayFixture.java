package io.puffinwal.gateway;

import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.gateway.v1.GatewayGrpc;
import io.puffinwal.testkit.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A cluster and a gateway with low limits, for each test. */
@Timeout(120)
abstract class GatewayFixture {
  static final int MAX_PENDING_APPEND_COUNT = 64;
  static final GatewayLimits LIMITS = new GatewayLimits(10, 40, 40, 10, 100, 256 << 20);

  /** It exceeds what any test appends, including the records of evicted writers. */
  private static final long NODE_CAPACITY_BYTES = 256 << 20;

  private final List<ManagedChannel> channels = new ArrayList<>();

  TestCluster cluster;
  PuffinClient client;
  GatewayServer server;
  ManagedChannel channel;
  GatewayGrpc.GatewayBlockingStub stub;

  @BeforeEach
  void startGateway() throws IOException {
    cluster = TestCluster.start(NODE_CAPACITY_BYTES);
    client =
        getLimits()
            .configureClient(cluster.createClientBuilder())
            .setOperationTimeout(Duration.ofSeconds(60))
            .setMaxPendingAppendsPerLog(MAX_PENDING_APPEND_COUNT)
            .build();
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new GatewayServer(client, address, null, true, getLimits());
    channel = createChannel();
    stub = GatewayGrpc.newBlockingStub(channel);
  }

  @AfterEach
  void stopGateway() {
    channels.forEach(ManagedChannel::shutdownNow);
    server.close();
    client.close();
    cluster.close();
  }

  GatewayLimits getLimits() {
    return LIMITS;
  }

  ManagedChannel createChannel() {
    channels.add(
        NettyChannelBuilder.forAddress(server.getAddress())
            .usePlaintext()
            .flowControlWindow(256 << 10)
            .build());
    return channels.getLast();
  }

  /** The test's timeout limits the wait. */
  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
