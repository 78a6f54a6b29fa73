package io.puffinwal.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.cli.local.PortReservation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ZoneProxyTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(100);
  private static final int SERVER_ZONE = 1;

  @AutoClose private final PortReservation ports = PortReservation.reserveRange(0, 1);
  private ServerSocket listener;
  private ZoneProxy proxy;

  @BeforeEach
  void startProxy() throws IOException {

    listener = new ServerSocket();
    listener.bind(new InetSocketAddress(ZoneProxy.SERVER_HOST, ports.getBasePort()));
    proxy =
        ZoneProxy.start(
            List.of(new ZoneProxy.Route(ports.getBasePort(), SERVER_ZONE)), 3, ROUND_TRIP);
  }

  @AfterEach
  void stopProxy() throws IOException {
    proxy.close();
    listener.close();
  }

  @Test
  void delaysTrafficBetweenZones() throws IOException {
    try (Socket client = connectFromZone(0);
        Socket server = listener.accept()) {
      long startNanos = System.nanoTime();
      assertDelivered(client, server);
      assertDelivered(server, client);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(ROUND_TRIP);
    }
  }

  @Test
  void blocksOneDirectionOfOneZonePairAndDeliversLate() throws IOException {
    try (Socket client = connectFromZone(2);
        Socket server = listener.accept();
        Socket otherClient = connectFromZone(0);
        Socket otherServer = listener.accept()) {
      proxy.getLink(2, SERVER_ZONE).setBlocked(true);
      client.getOutputStream().write(7);

      assertDelivered(server, client);
      assertDelivered(otherClient, otherServer);
      server.setSoTimeout(300);
      assertThatThrownBy(server.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

      proxy.getLink(2, SERVER_ZONE).setBlocked(false);
      server.setSoTimeout(0);
      assertThat(server.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void forwardsAllBytesBeforeTheEndOfTheStream() throws IOException {
    byte[] expectedBytes = new byte[1_000_000];
    expectedBytes[expectedBytes.length - 1] = 1;
    try (Socket client = connectFromZone(0)) {
      client.getOutputStream().write(expectedBytes);
    }
    try (Socket server = listener.accept()) {
      assertThat(server.getInputStream().readAllBytes()).isEqualTo(expectedBytes);
    }
  }

  @Test
  void deliversAClosureOnlyAfterTheLinkIsUnblocked() throws IOException {
    try (Socket client = connectFromZone(0)) {
      try (Socket server = listener.accept()) {
        assertDelivered(client, server);
        proxy.getLink(SERVER_ZONE, 0).setBlocked(true);
      }
      client.getOutputStream().write(7);
      client.setSoTimeout(300);
      assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

      proxy.getLink(SERVER_ZONE, 0).setBlocked(false);
      client.setSoTimeout(0);
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesBothEndsOfABlockedConnection() throws IOException {
    try (Socket client = connectFromZone(0);
        Socket server = listener.accept()) {
      assertDelivered(client, server);
      proxy.getLink(0, SERVER_ZONE).setBlocked(true);
      proxy.getLink(SERVER_ZONE, 0).setBlocked(true);

      proxy.closeConnections();

      assertThat(client.getInputStream().read()).isEqualTo(-1);
      assertThat(server.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesTheClientIfTheServerRefuses() throws IOException {
    listener.close();
    try (Socket client = connectFromZone(0)) {
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Socket connectFromZone(int zoneIndex) throws IOException {
    return new Socket(ZoneProxy.getZoneAddress(zoneIndex), listener.getLocalPort());
  }

  private static void assertDelivered(Socket sender, Socket receiver) throws IOException {
    sender.getOutputStream().write(42);
    assertThat(receiver.getInputStream().read()).isEqualTo(42);
  }
}
