package io.puffinwal.cli.gateway;

import com.google.common.base.Throwables;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.TlsOptions;
import io.puffinwal.gateway.CallerAccess;
import io.puffinwal.gateway.GatewayLimits;
import io.puffinwal.gateway.GatewayServer;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.TlsContexts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Run a gRPC gateway in the foreground, beside an application.",
      "Every caller acts with the rights of --tls-certificate. An address other than loopback or a"
          + " Unix socket therefore needs the --listen-* files and --allow-caller."
    },
    footer = {
      "%nExamples:",
      "  puffin gateway start --listen 127.0.0.1:7500",
      "  puffin gateway start --listen unix:/run/fraud/puffin.sock"
    })
final class StartCommand implements Callable<Integer> {
  private static final String UNIX_PREFIX = "unix:";

  /** A stream whose caller stalls holds one page of at most this size, or one batch. */
  private static final int READ_AHEAD_BYTES = 1 << 20;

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
      names = "--max-streams",
      paramLabel = "COUNT",
      description = "Open write streams, reads and consumers. Default: ${DEFAULT-VALUE}.")
  private int maxStreamCount = GatewayLimits.DEFAULTS.maxStreamCount();

  @Option(
      names = "--max-writers",
      paramLabel = "COUNT",
      description = "Open writers. Default: ${DEFAULT-VALUE}.")
  private int maxWriterCount = GatewayLimits.DEFAULTS.maxWriterCount();

  @Mixin private ClientOptions clientOptions;

  @Override
  public Integer call() throws InterruptedException {
    CallerAccess access = createAccess();
    var limits =
        new GatewayLimits(maxStreamCount, maxWriterCount, GatewayLimits.DEFAULTS.maxQueuedBytes());
    try (PuffinClient client =
            clientOptions.createClientBuilder().setReadAheadBytes(READ_AHEAD_BYTES).build();
        var server = new GatewayServer(client, resolveAddress(), access, limits)) {
      Runtime.getRuntime().addShutdownHook(new Thread(server::close));
      System.err.println("Gateway is listening: address=" + listenAddress);
      server.waitForTermination();
    } catch (IOException e) {
      throw new CommandException(
          ExitCodes.FAILURE,
          "Cannot listen: address=%s. %s"
              .formatted(listenAddress, Throwables.getRootCause(e).getMessage()));
    }
    return ExitCodes.SUCCESS;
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
    return new CallerAccess(
        TlsOptions.requireFile("--listen-certificate", certificateFile),
        TlsOptions.requireFile("--listen-key", privateKeyFile),
        TlsOptions.requireFile("--listen-ca", authorityFile),
        allowedPrincipals,
        TlsContexts::getPeerPrincipal);
  }
}
