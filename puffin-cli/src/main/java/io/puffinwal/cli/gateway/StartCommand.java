package io.puffinwal.cli.gateway;

import com.google.common.base.Throwables;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.puffinwal.cli.metrics.MetricsServer;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.TlsOptions;
import io.puffinwal.console.UnitConverters;
import io.puffinwal.gateway.CallerAccess;
import io.puffinwal.gateway.GatewayLimits;
import io.puffinwal.gateway.GatewayServer;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.PeerCheck;
import io.puffinwal.runtime.transport.PeerTrustManager;
import io.puffinwal.runtime.transport.TlsContexts;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Run a gRPC gateway in the foreground, beside an application.",
      "Every caller acts with the rights of --tls-certificate. An address other than loopback or a"
          + " Unix socket therefore needs the --listen-* files and --allow-caller. With that"
          + " certificate, loopback needs them too, or --allow-local-callers."
    },
    footer = {
      "%nExamples:",
      "  puffin gateway start --listen 127.0.0.1:7500",
      "  puffin gateway start --listen unix:/run/fraud/puffin.sock"
    })
final class StartCommand implements Callable<Integer> {
  private static final String UNIX_PREFIX = "unix:";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address, or unix:PATH for a Unix socket. Default: ${DEFAULT-VALUE}.")
  private String listenAddress = "127.0.0.1:7500";

  @Option(
      names = "--listen-certificate",
      paramLabel = "FILE",
      description = "PEM certificate chain that the gateway presents to callers.")
  private @Nullable Path certificateFile;

  @Option(names = "--listen-key", paramLabel = "FILE", description = "Its PEM private key.")
  private @Nullable Path privateKeyFile;

  @Option(
      names = "--listen-ca",
      paramLabel = "FILE",
      description = "PEM certificates of the authorities that issue the callers' certificates.")
  private @Nullable Path authorityFile;

  @Option(
      names = "--allow-caller",
      paramLabel = "PRINCIPAL",
      description = "The common name of a caller's certificate. Repeat it for each caller.")
  private Set<String> allowedPrincipals = new LinkedHashSet<>();

  @Option(
      names = "--allow-local-callers",
      description =
          "Give the rights of --tls-certificate to every process that reaches a loopback address.")
  private boolean allowsLocalCallers;

  @Option(
      names = "--max-streams",
      paramLabel = "COUNT",
      description = "Clients that write, and listings. Default: ${DEFAULT-VALUE}.")
  private int maxStreamCount = GatewayLimits.DEFAULTS.maxStreamCount();

  @Option(
      names = "--max-reads",
      paramLabel = "COUNT",
      description =
          "Replays and tails. Default: one per 12 MiB of heap, which suits any batch size.")
  private int maxReadCount = GatewayLimits.DEFAULTS.maxReadCount();

  @Option(
      names = "--max-writers",
      paramLabel = "COUNT",
      description = "Open writers. Default: 100,000, or one per 16 KiB of heap if that is less.")
  private int maxWriterCount = GatewayLimits.DEFAULTS.maxWriterCount();

  @Option(
      names = "--max-memory",
      paramLabel = "SIZE",
      converter = UnitConverters.ByteSize.class,
      description =
          "Pending appends and unsent responses. Default: 1GiB, or a quarter of the heap if that is less.")
  private long maxMemoryBytes = GatewayLimits.DEFAULTS.maxMemoryBytes();

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      description = "Serve Prometheus metrics at /metrics, without TLS.")
  private @Nullable String metricsAddress;

  @Mixin private ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    CallerAccess access = createAccess();
    var limits =
        new GatewayLimits(
            GatewayLimits.DEFAULTS.maxConnectionCount(),
            maxStreamCount,
            maxReadCount,
            GatewayLimits.DEFAULTS.maxConsumerCount(),
            maxWriterCount,
            maxMemoryBytes);
    try (PuffinClient client = limits.configureClient(clientOptions.createClientBuilder()).build();
        GatewayServer server = startServer(client, access, limits);
        var _ =
            metricsAddress == null
                ? null
                : new MetricsServer(metricsAddress, new GatewayMetricsRegistry(server, client))) {
      Runtime.getRuntime().addShutdownHook(new Thread(server::close));
      System.err.println("Gateway is listening: address=" + listenAddress);
      server.waitForTermination();
    }
    return ExitCodes.SUCCESS;
  }

  private GatewayServer startServer(
      PuffinClient client, @Nullable CallerAccess access, GatewayLimits limits) {
    try {
      return new GatewayServer(
          client,
          resolveAddress(),
          access,
          allowsLocalCallers || clientOptions.getTlsFiles().isEmpty(),
          limits);
    } catch (IOException e) {
      throw new CommandException(
          ExitCodes.FAILURE,
          "Cannot listen: address=%s. %s"
              .formatted(listenAddress, Throwables.getRootCause(e).getMessage()));
    }
  }

  private SocketAddress resolveAddress() throws IOException {
    if (listenAddress.startsWith(UNIX_PREFIX)) {
      return UnixDomainSocketAddress.of(listenAddress.substring(UNIX_PREFIX.length()));
    }
    InetSocketAddress parsed = Addresses.parse(listenAddress);
    return new InetSocketAddress(InetAddress.getByName(parsed.getHostString()), parsed.getPort());
  }

  private @Nullable CallerAccess createAccess() {
    if (certificateFile == null
        && privateKeyFile == null
        && authorityFile == null
        && allowedPrincipals.isEmpty()) {
      return null;
    }
    if (allowedPrincipals.isEmpty()) {
      throw new CommandException(
          ExitCodes.USAGE, "--allow-caller is required with the --listen-* files");
    }
    var files =
        new TlsFiles(
            new TlsSettings(
                TlsOptions.requireFile("--listen-certificate", certificateFile),
                TlsOptions.requireFile("--listen-key", privateKeyFile),
                TlsOptions.requireFile("--listen-ca", authorityFile)));
    var keyManager = new AdvancedTlsX509KeyManager();
    files.addValidator(
        material ->
            keyManager.updateIdentityCredentials(
                material.chain().toArray(X509Certificate[]::new), material.privateKey()));
    files.scheduleReloads(Executors.newScheduledThreadPool(1, Thread.ofVirtual().factory()));
    return new CallerAccess(
        keyManager,
        new PeerTrustManager(() -> files.getMaterial().trustedCertificates()),
        allowedPrincipals,
        TlsContexts::getPeerPrincipal,
        session -> new PeerCheck(files, TlsContexts.getPeerChain(session))::isValid);
  }
}
