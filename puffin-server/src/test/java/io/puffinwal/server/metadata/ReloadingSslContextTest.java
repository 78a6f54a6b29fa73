package io.puffinwal.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ReloadingSslContextTest {
  private static final Duration VALIDITY = Duration.ofSeconds(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** ZooKeeper uses engines for its clients, and sockets between its servers. */
  @Test
  void closesEachConnectionWhenThePeerCertificateExpires(@TempDir Path directory) throws Exception {
    CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
    List<String> hosts = List.of("localhost");
    var valid = new ReloadingSslContext(new TlsFiles(authority.issueCertificate("valid", hosts)));
    List<SSLEngine> validEngines = connectEngines(valid, valid);
    Instant notAfter = Instant.now().plus(VALIDITY).truncatedTo(ChronoUnit.SECONDS);
    var expiring =
        new ReloadingSslContext(
            new TlsFiles(authority.issueCertificate("expiring", hosts, notAfter)));
    SSLEngine clientEngine = connectEngines(valid, expiring).getFirst();
    SSLEngine serverEngine = connectEngines(expiring, valid).getLast();
    List<SSLSocket> toExpiringServer = connectSockets(valid, expiring);
    List<SSLSocket> fromExpiringClient = connectSockets(expiring, valid);

    for (BooleanSupplier isClosed :
        List.<BooleanSupplier>of(
            clientEngine::isInboundDone,
            serverEngine::isInboundDone,
            toExpiringServer.getFirst()::isClosed,
            fromExpiringClient.getLast()::isClosed)) {
      while (!isClosed.getAsBoolean()) {
        assertThat(Instant.now()).isBefore(notAfter.plus(TIMEOUT));
        Thread.sleep(20);
      }
      assertThat(Instant.now()).isAfter(notAfter);
    }

    assertThat(validEngines).noneMatch(SSLEngine::isInboundDone);
    toExpiringServer.getLast().close();
    fromExpiringClient.getFirst().close();
  }

  @Test
  @Timeout(120)
  void closesEachConnectionOfARemovedAuthority(@TempDir Path directory) throws Exception {
    List<String> hosts = List.of("localhost");
    TlsSettings own =
        CertificateAuthority.openOrCreate(directory.resolve("own")).issueCertificate("own", hosts);
    TlsSettings old =
        CertificateAuthority.openOrCreate(directory.resolve("old")).issueCertificate("old", hosts);
    String ownAuthority = Files.readString(own.trustedCertificatesFile());
    String bundle = ownAuthority + Files.readString(old.trustedCertificatesFile());
    Files.writeString(own.trustedCertificatesFile(), bundle);
    Files.writeString(old.trustedCertificatesFile(), bundle);
    var serverFiles = new TlsFiles(own);
    var server = new ReloadingSslContext(serverFiles);
    var oldClient = new ReloadingSslContext(new TlsFiles(old));
    List<SSLEngine> ownEngines = connectEngines(server, server);
    SSLEngine serverEngine = connectEngines(oldClient, server).getLast();
    List<SSLSocket> sockets = connectSockets(oldClient, server);

    Files.writeString(own.trustedCertificatesFile(), ownAuthority);
    serverFiles.reloadFiles();

    while (!serverEngine.isInboundDone() || !sockets.getLast().isClosed()) {
      Thread.sleep(20);
    }
    assertThat(ownEngines).noneMatch(SSLEngine::isInboundDone);
    sockets.getFirst().close();
  }

  /** Returns the client's and the server's engine after their handshake. */
  private static List<SSLEngine> connectEngines(SSLContext client, SSLContext server) {
    SSLEngine clientEngine = client.createSSLEngine();
    clientEngine.setUseClientMode(true);
    SSLEngine serverEngine = server.createSSLEngine();
    serverEngine.setUseClientMode(false);
    serverEngine.setNeedClientAuth(true);
    var clientChannel = new EmbeddedChannel(new SslHandler(clientEngine));
    var serverChannel = new EmbeddedChannel(new SslHandler(serverEngine));
    var _ = clientChannel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    while (!clientChannel.outboundMessages().isEmpty()) {
      transferBytes(clientChannel, serverChannel);
      transferBytes(serverChannel, clientChannel);
    }
    assertThat(serverChannel.releaseInbound()).isTrue();
    return List.of(clientEngine, serverEngine);
  }

  private static void transferBytes(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (ByteBuf bytes; (bytes = sender.readOutbound()) != null; ) {
      receiver.writeInbound(bytes);
    }
  }

  /** Returns the client's and the server's socket after their handshake. */
  private static List<SSLSocket> connectSockets(SSLContext client, SSLContext server)
      throws Exception {
    InetAddress address = InetAddress.getLoopbackAddress();
    try (var listener =
        (SSLServerSocket) server.getServerSocketFactory().createServerSocket(0, 1, address)) {
      listener.setNeedClientAuth(true);
      var clientSocket =
          (SSLSocket) client.getSocketFactory().createSocket(address, listener.getLocalPort());
      var serverSocket = new FutureTask<>(() -> completeHandshake((SSLSocket) listener.accept()));
      Thread.startVirtualThread(serverSocket);
      return List.of(completeHandshake(clientSocket), serverSocket.get());
    }
  }

  private static SSLSocket completeHandshake(SSLSocket socket) throws IOException {
    socket.startHandshake();
    return socket;
  }
}
