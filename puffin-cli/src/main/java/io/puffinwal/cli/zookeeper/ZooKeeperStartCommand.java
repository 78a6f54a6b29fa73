package io.puffinwal.cli.zookeeper;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.puffinwal.cli.dns.FallbackResolverProvider;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.protocol.Limits;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import io.puffinwal.server.process.AsyncLogStream;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Run one ZooKeeper server in the foreground.",
      "Run one per zone. Each uses its PORT for clients, and PORT+1 and PORT+2 for its peers."
    },
    footer = {
      "%nExample:",
      "  puffin zookeeper start --id 1 --directory /var/lib/puffin/zookeeper \\",
      "    --ensemble 1=zk-a:2181,2=zk-b:2181,3=zk-c:2181 --plaintext --bootstrap"
    })
final class ZooKeeperStartCommand implements Callable<Integer> {
  private static final int RETAINED_SNAPSHOT_COUNT = 3;
  private static final int PURGE_INTERVAL_HOURS = 1;

  @Option(names = "--id", required = true, description = "This server's ID in --ensemble.")
  private int id;

  @Option(
      names = "--ensemble",
      required = true,
      split = ",",
      paramLabel = "ID=HOST:PORT",
      converter = EnsembleMember.Converter.class,
      description = "All servers. Use the same value on each.")
  private List<EnsembleMember> ensemble;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "PATH",
      description = "The data directory.")
  private Path directory;

  @Option(
      names = "--bootstrap",
      description =
          "Start a new ensemble if all its servers are empty. It has no effect on an ensemble with"
              + " data, so it can stay in a service's flags.")
  private boolean bootstrap;

  @Option(
      names = "--bootstrap-without",
      split = ",",
      paramLabel = "ID",
      description =
          "Like --bootstrap, but do not wait for these destroyed servers. Remove it once the"
              + " ensemble runs, because it ignores any data that they hold.")
  private Set<Long> destroyedServerIds = Set.of();

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description =
          "The address for client connections. Default: this server's HOST. With 0.0.0.0 or ::, the peer ports listen on all addresses too, unless HOST is a loopback address.")
  private @Nullable String listenHost;

  @Option(names = "--plaintext", description = "Allow a listener off loopback without TLS.")
  private boolean plaintext;

  @Mixin private ZooKeeperTlsOptions tlsOptions;

  @Override
  public Integer call() throws Exception {
    FallbackResolverProvider.enableFallback();
    AsyncLogStream logStream = AsyncLogStream.replaceStderr();
    EnsembleMember self = findSelf();
    validateDestroyedServers();
    String clientHost = listenHost == null ? self.host() : listenHost;
    ZooKeeperSettings.Tls tls = tlsOptions.getFiles();
    Properties properties = createProperties();
    if (tls == null) {
      requireLoopbackOrPlaintext(self.host());
      requireLoopbackOrPlaintext(clientHost);
    } else {
      ZooKeeperServerTls.enableTls(properties, tls, self.host());
    }
    // Behind NAT, no interface has the address of this server's host.
    if (InetAddress.getByName(clientHost).isAnyLocalAddress()
        && !InetAddress.getByName(self.host()).isLoopbackAddress()) {
      properties.setProperty("quorumListenOnAllIPs", "true");
    }
    String portKey = tls == null ? "clientPort" : "secureClientPort";
    properties.setProperty(portKey, Integer.toString(self.clientPort()));
    properties.setProperty(portKey + "Address", clientHost);
    Files.createDirectories(directory);
    // Without the lock, a second process could delete the log that the first has just created.
    try (FileChannel lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new CommandException(
            "directory %s is in use by another process".formatted(directory));
      }
      prepareDirectory();
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> logShutdown(logStream), "puffin-shutdown"));
      runServer(properties);
    }
    throw new CommandException("the ZooKeeper server stopped unexpectedly: id=" + id);
  }

  private void runServer(Properties properties) throws Exception {
    var config = new QuorumPeerConfig();
    config.parseProperties(properties);
    // The repair loads ZooKeeper's classes, which read the system properties that the parser sets.
    TransactionLogRepair.repairLogs(getLogDirectory());
    new DatadirCleanupManager(
            config.getDataDir(),
            config.getDataLogDir(),
            RETAINED_SNAPSHOT_COUNT,
            PURGE_INTERVAL_HOURS)
        .start();
    new DurableQuorumPeerMain(directory, destroyedServerIds).runFromConfig(config);
  }

  /**
   * ZooKeeper logs nothing after a signal, so its log alone cannot distinguish an exit from a hang.
   */
  private void logShutdown(AsyncLogStream logStream) {
    LoggerFactory.getLogger(ZooKeeperStartCommand.class).info("ZooKeeper server {} is exiting", id);
    logStream.drainQueue();
  }

  private EnsembleMember findSelf() {
    if (ensemble.stream().map(EnsembleMember::id).distinct().count() != ensemble.size()) {
      throw new CommandException(ExitCodes.USAGE, "--ensemble has a duplicate ID: " + ensemble);
    }
    return ensemble.stream()
        .filter(member -> member.id() == id)
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    ExitCodes.USAGE, "--id %d is not in --ensemble %s".formatted(id, ensemble)));
  }

  private void validateDestroyedServers() {
    long matchCount =
        ensemble.stream()
            .filter(member -> member.id() != id && destroyedServerIds.contains((long) member.id()))
            .count();
    if (matchCount != destroyedServerIds.size() || 2 * matchCount >= ensemble.size()) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--bootstrap-without %s must name a minority of --ensemble %s that excludes --id %d"
              .formatted(destroyedServerIds, ensemble, id));
    }
  }

  private void requireLoopbackOrPlaintext(String host) throws IOException {
    if (!plaintext && !InetAddress.getByName(host).isLoopbackAddress()) {
      throw new CommandException(
          ExitCodes.USAGE,
          "host %s is not a loopback address; pass --zookeeper-key-store and --zookeeper-trust-store, or --plaintext"
              .formatted(host));
    }
  }

  private void prepareDirectory() throws IOException {
    Path idFile = directory.resolve("myid");
    // Unlike strip, trim removes the zeros that a power loss leaves in an unsynced file.
    String storedId = Files.exists(idFile) ? Files.readString(idFile).trim() : "";
    if (storedId.isEmpty()) {
      Files.writeString(idFile, id + "\n");
    } else if (!storedId.equals(Integer.toString(id))) {
      throw new CommandException(
          "directory %s belongs to server %s, but --id is %d".formatted(directory, storedId, id));
    }
    if (bootstrap || !destroyedServerIds.isEmpty()) {
      // ZooKeeper consumes this marker. It has no effect on a directory that holds a snapshot.
      Files.writeString(directory.resolve("initialize"), "");
    }
    // ZooKeeper creates its files by the umask, so their directory must keep other users out.
    Files.createDirectories(getLogDirectory());
    OwnerOnlyFiles.restrictTree(directory);
  }

  /** Returns the directory of ZooKeeper's transaction logs and snapshots. */
  private Path getLogDirectory() {
    return directory.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
  }

  /** ZooKeeper turns each key that it does not know into the system property zookeeper.KEY. */
  private Properties createProperties() {
    var properties = new Properties();
    properties.setProperty("dataDir", directory.toAbsolutePath().toString());
    // A server that is silent for tickTime * syncLimit = 2 s is considered failed.
    properties.setProperty("tickTime", "250");
    properties.setProperty("syncLimit", "8");
    properties.setProperty("initLimit", "60");
    // By default, votes are resent at intervals of up to 60 s, which prolongs an outage after it
    // ends.
    properties.setProperty("fastleader.maxNotificationInterval", "1000");
    properties.setProperty("minSessionTimeout", "1000");
    properties.setProperty("maxSessionTimeout", "60000");
    properties.setProperty("maxClientCnxns", "0");
    // All nodes connect at once after an election. The default is 50.
    properties.setProperty("clientPortListenBacklog", Integer.toString(Limits.MAX_NODE_COUNT));
    properties.setProperty("standaloneEnabled", "false");
    properties.setProperty("db.autocreate", "false");
    // A server that was restored from a snapshot can make the ensemble reuse transaction ids. A
    // follower that synchronizes by those ids would then keep a tree that differs from the
    // leader's.
    properties.setProperty("forceSnapshotSync", "true");
    properties.setProperty("admin.enableServer", "false");
    properties.setProperty("4lw.commands.whitelist", "mntr,srvr");
    properties.setProperty("preAllocSize", "4096");
    for (EnsembleMember member : ensemble) {
      properties.setProperty("server." + member.id(), member.formatQuorumAddress());
    }
    return properties;
  }
}
