package io.puffinwal.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TlsContexts;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The transport's TLS, with certificates from {@link CertificateAuthority}. */
@Timeout(120)
@Tag("slow")
class MutualTlsTest {
  private static final List<String> HOSTS = List.of("127.0.0.1");
  private static final String REQUEST = "0123456789".repeat(300_000);

  private final List<NettyRuntime> runtimes = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final List<Message> receivedRequests = new CopyOnWriteArrayList<>();
  private final AtomicInteger acceptedCount = new AtomicInteger();
  @TempDir Path directory;
  private CertificateAuthority authority;
  private CertificateAuthority foreignAuthority;
  private TlsSettings nodeTls;
  private TlsSettings clientTls;

  @BeforeEach
  void issueCertificates() throws IOException {
    authority = CertificateAuthority.openOrCreate(directory.resolve("own"));
    foreignAuthority = CertificateAuthority.openOrCreate(directory.resolve("foreign"));
    nodeTls = authority.issueNodeCertificate("a1", HOSTS);
    clientTls = authority.issueCertificate("ledger", List.of());
  }

  @AfterEach
  void closeRuntimes() {
    runtimes.forEach(NettyRuntime::close);
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void authenticatesBothEnds() throws Exception {
    assertThat(sendRequest(clientTls, startServer(nodeTls))).isEqualTo("principal=ledger");
    assertThat(receivedRequests.equals(List.of(Failure.ofUnavailable(REQUEST)))).isTrue();
  }

  @Test
  void refusesForeignClientCertificate() throws Exception {
    TlsSettings foreign = trustOwnAuthority(foreignAuthority.issueCertificate("ledger", List.of()));

    assertRefused(foreign, nodeTls, "the other end refused this process's certificate");
  }

  /** Each client connects before the expiry, so it offers to resume its session afterwards. */
  @Test
  void refusesResumedSessionsAfterEitherCertificateHasExpired() throws Exception {
    String address = startServer(nodeTls);
    NettyRuntime client = startRuntime(clientTls);
    assertThat(sendRequestFrom(client, address)).isEqualTo("principal=ledger");
    long validitySeconds = 10;
    while (!tryVerifyResumptionAfterExpiry(client, address, validitySeconds)) {
      validitySeconds *= 2;
    }
  }

  /** Returns false if the first connections have outlasted {@code validitySeconds}. */
  private boolean tryVerifyResumptionAfterExpiry(
      NettyRuntime client, String address, long validitySeconds) throws Exception {
    Instant notAfter = Instant.now().plusSeconds(validitySeconds).truncatedTo(ChronoUnit.SECONDS);
    TlsSettings expiringTls = authority.issueCertificate("puffin-node-a2", HOSTS, notAfter);
    String expiringAddress = startServer(expiringTls);
    NettyRuntime expiringClient = startRuntime(expiringTls);
    SSLContext expiringContext = createJdkContext(expiringTls);
    String expiringServerResponse = sendRequestFrom(client, expiringAddress);
    String expiringClientResponse = sendRequestFrom(expiringClient, address);
    boolean wasAdmitted = isAdmitted(expiringContext, address);
    if (!Instant.now().isBefore(notAfter)) {
      return false;
    }
    assertThat(expiringServerResponse).isEqualTo("principal=ledger");
    assertThat(expiringClientResponse).isEqualTo("principal=puffin-node-a2");
    assertThat(wasAdmitted).isTrue();

    waitUntil(() -> Instant.now().isAfter(notAfter.plusSeconds(1)));

    assertThat(isAdmitted(expiringContext, address)).isFalse();
    assertThat(sendRequestFrom(expiringClient, address)).contains("certificate has expired");
    assertThat(sendRequestFrom(client, expiringAddress)).contains("certificate is not accepted");
    return true;
  }

  @Test
  void closesAConnectionWhenEitherCertificateExpires() throws Exception {
    String address = startServer(nodeTls);
    NettyRuntime client = startRuntime(clientTls);
    assertThat(sendRequestFrom(client, address)).isEqualTo("principal=ledger");
    Instant notAfter = Instant.now().plusSeconds(10).truncatedTo(ChronoUnit.SECONDS);
    TlsSettings expiringTls = authority.issueCertificate("puffin-node-a2", HOSTS, notAfter);

    for (CompletableFuture<Instant> closeTime :
        List.of(
            connectUntilClose(client, startServer(expiringTls)),
            connectUntilClose(startRuntime(expiringTls), address))) {
      assertThat(closeTime.get()).isAfter(notAfter.minusSeconds(1));
    }
  }

  @Test
  void connectionReportsTheEarlierExpiryOfBothEnds() throws Exception {
    Instant notAfter = Instant.now().plus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.SECONDS);
    TlsSettings expiringTls = authority.issueCertificate("puffin-node-a2", HOSTS, notAfter);
    String expiringAddress = startServer(expiringTls);
    NettyRuntime expiringNode = runtimes.getLast();

    assertThat(readExpiry(startRuntime(clientTls), expiringAddress, TrafficClass.APPEND))
        .isEqualTo(notAfter);
    // A node's bulk connection is on another thread.
    assertThat(readExpiry(expiringNode, startServer(nodeTls), TrafficClass.BULK))
        .isEqualTo(notAfter);
  }

  private static Instant readExpiry(NettyRuntime client, String address, TrafficClass trafficClass)
      throws Exception {
    CompletableFuture<Connection> connection = new CompletableFuture<>();
    CompletableFuture<Long> expiryMillis = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleMessage(long requestId, Message message) {
            expiryMillis.complete(connection.join().getExpiryMillis());
          }

          @Override
          public void handleClose(String cause) {
            expiryMillis.completeExceptionally(new IOException(cause));
          }
        };
    client.execute(
        () -> {
          connection.complete(client.connect(address, trafficClass, listener));
          connection.join().send(2, new Ping());
        });
    return Instant.ofEpochMilli(expiryMillis.get());
  }

  private static CompletableFuture<Instant> connectUntilClose(NettyRuntime client, String address) {
    CompletableFuture<Instant> closeTime = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleMessage(long requestId, Message message) {}

          @Override
          public void handleClose(String cause) {
            closeTime.complete(Instant.now());
          }
        };
    client.execute(() -> client.connect(address, TrafficClass.APPEND, listener));
    return closeTime;
  }

  /** The connects start together, so most are reset before the client writes its first byte. */
  @Test
  void reportsResetBeforeTheHandshakeAsClosedConnection() throws Exception {
    int connectionCount = 100;
    CountDownLatch closeLatch = new CountDownLatch(connectionCount);
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleMessage(long requestId, Message message) {}

          @Override
          public void handleClose(String cause) {
            closeLatch.countDown();
          }
        };
    NettyRuntime client = startRuntime(clientTls);
    try (var server = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> resetConnections(server));
      client.execute(
          () -> {
            for (int count = 0; count < connectionCount; count++) {
              client.connect("127.0.0.1:" + server.getLocalPort(), TrafficClass.CONTROL, listener);
            }
          });

      waitUntil(() -> closeLatch.getCount() == 0 || !fatalErrors.isEmpty());
    }
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void completesIncomingHandshakeWhileTheLoopIsBlocked() throws Exception {
    String address = startServer(nodeTls);
    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    Runnable unblockLoop = blockLoop(runtimes.getLast());

    try (SSLSocket socket =
        (SSLSocket)
            createJdkContext(clientTls).getSocketFactory().createSocket("127.0.0.1", port)) {
      socket.setSoTimeout(30_000);
      socket.startHandshake();

      assertThat(acceptedCount).hasValue(0);
      unblockLoop.run();
      waitUntil(() -> acceptedCount.get() == 1);
    } finally {
      unblockLoop.run();
    }
  }

  @Test
  void completesOutgoingHandshakeWhileTheLoopIsBlocked() throws Exception {
    NettyRuntime client = startRuntime(clientTls);
    try (Socket socket = acceptSocketOf(client)) {
      var firstByte = new ByteArrayInputStream(socket.getInputStream().readNBytes(1));
      Runnable unblockLoop = blockLoop(client);
      try (SSLSocket server =
          (SSLSocket)
              createJdkContext(nodeTls).getSocketFactory().createSocket(socket, firstByte, true)) {
        server.setNeedClientAuth(true);
        server.startHandshake();

        assertThat(TlsContexts.getPeerPrincipal(server.getSession())).isEqualTo("ledger");
      } finally {
        unblockLoop.run();
      }
    }
  }

  /** The server orders its queue of handshakes by this name. */
  @Test
  void onlyANodeOffersTheNodeProtocol() throws Exception {
    assertThat(readClientHello(nodeTls)).contains("puffin-node");
    assertThat(readClientHello(clientTls)).doesNotContain("puffin-node");
  }

  private String readClientHello(TlsSettings settings) throws IOException {
    try (Socket socket = acceptSocketOf(startRuntime(settings))) {
      var input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(3);
      return new String(input.readNBytes(input.readUnsignedShort()), StandardCharsets.ISO_8859_1);
    }
  }

  /** Lets {@code client} connect to a plain socket, and returns the server's end. */
  private static Socket acceptSocketOf(NettyRuntime client) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ConnectionListener ignoring =
          new ConnectionListener() {
            @Override
            public void handleMessage(long requestId, Message message) {}

            @Override
            public void handleClose(String cause) {}
          };
      String address = "127.0.0.1:" + listener.getLocalPort();
      client.execute(() -> client.connect(address, TrafficClass.APPEND, ignoring));
      Socket socket = listener.accept();
      socket.setSoTimeout(30_000);
      return socket;
    }
  }

  /** Returns once the loop is blocked, which it is until the returned task runs. */
  private static Runnable blockLoop(NettyRuntime runtime) {
    var blocked = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    runtime.execute(
        () -> {
          blocked.complete(null);
          released.join();
        });
    blocked.join();
    return () -> released.complete(null);
  }

  @Test
  void refusesPlaintextClient() throws Exception {
    assertRefused(null, nodeTls, "requires TLS");
  }

  @Test
  void refusesPlaintextServer() throws Exception {
    assertRefused(clientTls, null, "the other end does not use TLS");
  }

  @Test
  void refusesForeignServerCertificate() throws Exception {
    TlsSettings foreign = trustOwnAuthority(foreignAuthority.issueNodeCertificate("a1", HOSTS));

    assertRefused(clientTls, foreign, "the other end's certificate is not accepted");
  }

  @Test
  void refusesServerCertificateOfAnotherHost() throws Exception {
    TlsSettings otherHost = authority.issueNodeCertificate("a2", List.of("a2.example.com"));

    assertRefused(clientTls, otherHost, "No subject alternative names matching IP address");
  }

  @Test
  void refusesServerThatIsNotANode() throws Exception {
    TlsSettings application = authority.issueCertificate("auditor", HOSTS);

    assertRefused(clientTls, application, "the server is not a node: principal='auditor'");
  }

  @Test
  void reloadsTrustedAuthoritiesWithoutRestart() throws Exception {
    String address = startServer(nodeTls);
    TlsSettings foreign = foreignAuthority.issueCertificate("ledger", List.of());
    String bundle =
        Files.readString(nodeTls.trustedCertificatesFile())
            + Files.readString(foreign.trustedCertificatesFile());
    assertThat(sendRequest(trustOwnAuthority(foreign), address)).contains("refused");

    Files.writeString(nodeTls.trustedCertificatesFile(), bundle);
    waitUntil(
        () -> runtimes.getFirst().getTlsContexts().getMaterial().trustedCertificates().size() == 2);

    assertThat(sendRequest(trustOwnAuthority(foreign), address)).isEqualTo("principal=ledger");
  }

  @Test
  void removedAuthorityLosesOnlyItsOwnConnections() throws Exception {
    TlsSettings foreign = foreignAuthority.issueCertificate("ledger", List.of());
    Path trustedFile = directory.resolve("trusted.crt");
    String ownAuthority = Files.readString(nodeTls.trustedCertificatesFile());
    Files.writeString(
        trustedFile, ownAuthority + Files.readString(foreign.trustedCertificatesFile()));
    String address =
        startServer(
            new TlsSettings(nodeTls.certificateFile(), nodeTls.privateKeyFile(), trustedFile));
    var ownClose = connectUntilClose(startRuntime(clientTls), address);
    var foreignClose = connectUntilClose(startRuntime(trustOwnAuthority(foreign)), address);
    waitUntil(() -> acceptedCount.get() == 2);

    Files.writeString(trustedFile, ownAuthority);

    foreignClose.get();
    assertThat(sendRequest(clientTls, address)).isEqualTo("principal=ledger");
    assertThat(ownClose).isNotDone();
  }

  @Test
  void keepsCertificateWhileFileIsInvalidAndThenReloads() throws Exception {
    String address = startServer(nodeTls);
    var contexts = runtimes.getFirst().getTlsContexts();

    Files.writeString(nodeTls.certificateFile(), "half-written");
    waitUntil(() -> contexts.getFiles().getReloadError() != null);
    assertThat(sendRequest(clientTls, address)).isEqualTo("principal=ledger");

    authority.issueNodeCertificate("a1", List.of("moved.example.com"));
    waitUntil(() -> contexts.getFiles().getReloadError() == null);
    assertThat(sendRequest(clientTls, address)).contains("No subject alternative names matching");
  }

  @Test
  void closeReleasesTheNativeContexts() {
    NettyRuntime runtime = NettyRuntime.start("unconnected", clientTls, Throwable::printStackTrace);
    runtime.close();

    // The JDK's implementation has no reference count, which is reported as -1.
    assertThat(ReferenceCountUtil.refCnt(runtime.getTlsContexts().getServerContext()))
        .isNotPositive();
  }

  @Test
  void namesInvalidFiles() {
    Path certificate = nodeTls.certificateFile();
    Path trusted = nodeTls.trustedCertificatesFile();

    assertThatThrownBy(
            () -> startRuntime(new TlsSettings(certificate, clientTls.privateKeyFile(), trusted)))
        .hasMessageContaining("ledger.pem is not the EC or RSA key of certificate");
    assertThatThrownBy(() -> startRuntime(new TlsSettings(certificate, trusted, trusted)))
        .hasMessageContaining("ca.crt must contain an unencrypted PKCS#8 key");
    assertThatThrownBy(
            () -> startRuntime(new TlsSettings(certificate, certificate, directory.resolve("no"))))
        .hasMessageContaining("no: NoSuchFileException");
  }

  private void assertRefused(TlsSettings client, TlsSettings server, String expectedCause)
      throws Exception {
    assertThat(sendRequest(client, startServer(server))).contains(expectedCause);
    assertThat(receivedRequests.size()).isZero();
  }

  private TlsSettings trustOwnAuthority(TlsSettings settings) {
    return new TlsSettings(
        settings.certificateFile(), settings.privateKeyFile(), nodeTls.trustedCertificatesFile());
  }

  private NettyRuntime startRuntime(TlsSettings settings) {
    NettyRuntime runtime = NettyRuntime.start("test", settings, fatalErrors::add);
    runtimes.add(runtime);
    return runtime;
  }

  /** Starts a server that answers each request with the client's principal. */
  private String startServer(TlsSettings settings) throws IOException {
    var address =
        startRuntime(settings)
            .listen(
                "127.0.0.1:0",
                connection -> {
                  acceptedCount.incrementAndGet();
                  return new ConnectionListener() {
                    @Override
                    public void handleMessage(long requestId, Message message) {
                      receivedRequests.add(message);
                      connection.send(
                          2, Failure.ofUnavailable("principal=" + connection.getPrincipal()));
                    }

                    @Override
                    public void handleClose(String cause) {}
                  };
                });
    return "127.0.0.1:" + address.getPort();
  }

  /** Returns the description in the response, or the cause of the close. */
  private String sendRequest(TlsSettings settings, String address) throws Exception {
    return sendRequestFrom(startRuntime(settings), address);
  }

  private static String sendRequestFrom(NettyRuntime client, String address) throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleMessage(long requestId, Message message) {
            outcome.complete(((Failure) message).description());
          }

          @Override
          public void handleClose(String cause) {
            outcome.complete(cause);
          }
        };
    client.execute(
        () ->
            client
                .connect(address, TrafficClass.APPEND, listener)
                .send(2, Failure.ofUnavailable(REQUEST)));
    return outcome.get();
  }

  private static SSLContext createJdkContext(TlsSettings settings) throws IOException {
    TlsMaterial material = TlsMaterial.load(settings);
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(material.privateKey(), material.chain())
            .trustManager(material.trustedCertificates());
    return ((JdkSslContext) builder.build()).context();
  }

  /** Connects without the runtime's check of its own certificate, and waits for the close. */
  private boolean isAdmitted(SSLContext context, String address) throws IOException {
    int previousCount = acceptedCount.get();
    int port = Addresses.parse(address).getPort();
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket(HOSTS.getFirst(), port)) {
      // The server closes an admitted connection after this malformed frame.
      socket.getOutputStream().write(new byte[64]);
      socket.getInputStream().readAllBytes();
    } catch (SSLException | SocketException expected) {
      // A refusal arrives as an alert, a reset or the end of the stream.
    }
    return acceptedCount.get() > previousCount;
  }

  private static void resetConnections(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.setSoLinger(true, 0);
      } catch (IOException expected) {
        // The test has closed the server socket.
      }
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(50);
    }
  }
}
