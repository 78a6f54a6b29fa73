package io.puffinwal.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TlsContexts;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.access.RuleAccessPolicy;
import io.puffinwal.server.audit.AuditEntry;
import io.puffinwal.server.audit.AuditLog;
import io.puffinwal.server.config.ConfigReloader;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.config.SecurityRules;
import io.puffinwal.server.config.TruncationGuard;
import io.puffinwal.server.lifecycle.StartHistory;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.metadata.ZooKeeperMetadataStore;
import io.puffinwal.server.metrics.NodeCollector;
import io.puffinwal.server.metrics.RequestMetrics;
import io.puffinwal.server.metrics.SecurityStatus;
import io.puffinwal.server.node.Migration;
import io.puffinwal.server.node.NodeEnvironment;
import io.puffinwal.server.node.NodeGauges;
import io.puffinwal.server.node.StorageNode;
import io.puffinwal.server.warmup.WarmUpWorkload;
import io.puffinwal.storage.engine.DataDirectory;
import io.puffinwal.storage.engine.JournalStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link StorageNode} on a real disk, sockets and ZooKeeper. Thread-safe. */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);

  /** Bounds the wait for the final disk mark, which needs both the disk and ZooKeeper. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private record Components(StorageNode node, NodeCollector collector) {}

  private final NodeConfig config;
  private final TruncationGuard truncationGuard;
  private final NettyRuntime runtime;

  /** Completes with the fatal error, or empty after {@link #close}. */
  private final CompletableFuture<Optional<Throwable>> termination = new CompletableFuture<>();

  /** Closed in this order, after the loop has stopped. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  /** Confined to the loop; null until the store is open. */
  private @Nullable Components components;

  /** Closed before the loop stops, which releases the TLS contexts that it uses. */
  private @Nullable AdminServer adminServer;

  private final AccessPolicy initialAccessPolicy;
  private boolean isClosed;

  private NodeServer(NodeConfig config) {
    this.config = config;
    truncationGuard = TruncationGuard.open(config);
    initialAccessPolicy = createAccessPolicy(config.accessRules());
    runtime = NettyRuntime.start("puffin-node", config.tls(), this::handleFatalError);
  }

  /**
   * Opens the data directory, binds both listeners and starts the warm-up. The node serves as soon
   * as it has verified its disk against ZooKeeper. This method waits for neither that nor the
   * warm-up.
   *
   * @throws IOException if an address is in use, or the directory is unformatted, in use,
   *     unreadable or that of another node
   * @throws IllegalArgumentException if a TLS file is invalid, or the memory or file descriptor
   *     limit is too low for {@code config}
   */
  public static NodeServer start(NodeConfig config, WarmUpWorkload workload) throws IOException {
    return start(config, workload, new StartHistory(), Migration.NONE);
  }

  /** Starts a further incarnation of the process that {@code startHistory} describes. */
  static NodeServer start(
      NodeConfig config, WarmUpWorkload workload, StartHistory startHistory, Migration migration)
      throws IOException {
    NodeServer server = new NodeServer(config);
    try {
      server.startComponents(workload, startHistory, migration);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  boolean isTerminated() {
    return termination.isDone();
  }

  /** Blocks until the node has failed or is closed, and returns its fatal error, if any. */
  public Optional<Throwable> awaitTermination() {
    return termination.join();
  }

  /** Stops responding, records the final disk mark and releases everything. Idempotent. */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    CompletableFuture<Void> nodeStopped = new CompletableFuture<>();
    runtime.execute(() -> stopNode(() -> nodeStopped.complete(null)));
    CompletableFuture.anyOf(nodeStopped, termination)
        .completeOnTimeout(this, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    if (adminServer != null) {
      adminServer.close();
    }
    runtime.close();
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Exception e) {
        LOGGER.warn("Cannot close {}", resource.getClass().getSimpleName(), e);
      }
    }
    if (termination.complete(Optional.empty()) && nodeStopped.isDone()) {
      LOGGER.info("Node {} has stopped", config.nodeId());
    }
  }

  private synchronized void startComponents(
      WarmUpWorkload workload, StartHistory startHistory, Migration migration) throws IOException {
    TlsContexts tls = runtime.getTlsContexts();
    if (tls != null) {
      SecurityRules.enforceRules(config, tls.getFiles());
    }
    adminServer =
        AdminServer.start(
            config.adminAddress(),
            config.isAdminTlsEnabled() ? tls : null,
            new AdminRoutes(runtime, new AdminView()));
    ProcessBudget budget = StartChecks.computeBudget(config);
    CompletableFuture<Void> warmUp =
        CompletableFuture.runAsync(() -> runWarmUp(workload), Thread::startVirtualThread);
    // The session is established while the journal is recovered.
    ZooKeeperMetadataStore metadataStore = ZooKeeperMetadataStore.open(config.zooKeeper(), runtime);
    resources.push(metadataStore);
    TlsFiles zooKeeperFiles = metadataStore.getTlsFiles();
    if (tls != null && zooKeeperFiles != null) {
      SecurityRules.keepAuthoritiesSeparate(tls.getFiles(), zooKeeperFiles);
    }
    metadataStore.startMonitor();
    JournalStore store = openStore(budget);
    StartChecks.listWarnings(config).forEach(LOGGER::warn);
    AuditLog auditLog = openAuditLog(metadataStore);
    RequestMetrics metrics = new RequestMetrics();
    var keptCopies = new KeptDirectories(config.dataDirectory(), runtime);
    StorageNode node =
        new StorageNode(
            new NodeEnvironment(
                runtime,
                runtime,
                store,
                metadataStore,
                keptCopies,
                startHistory,
                migration,
                initialAccessPolicy,
                config.node(),
                metrics,
                runtime::reportFatalError),
            budget.sessions());
    node.setAuditLog(auditLog::recordEntry);
    // Binding first keeps a process that cannot serve from superseding one that does.
    runtime.listen(config.listenAddress(), budget.maxSocketCount(), node::acceptConnection);
    ConfigReloader reloader =
        new ConfigReloader(config, truncationGuard, reloaded -> applyRules(node, reloaded));
    runtime.execute(
        () -> {
          components =
              new Components(
                  node,
                  new NodeCollector(
                      runtime,
                      store,
                      node,
                      metrics,
                      metadataStore,
                      reloader,
                      keptCopies,
                      auditLog));
          // The first collection loads classes for 25 ms, which must not delay live requests.
          components.collector.collectMetrics();
          node.setSecurityFindings(
              () -> new SecurityStatus(runtime, metadataStore).getFindings(reloader.getError()));
          node.setRetentionLimits(config.limits());
          node.setWarmingUp(true);
          node.start();
        });
    ScheduledExecutorService reloadExecutor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("puffin-config").daemon().factory());
    resources.push(reloadExecutor::shutdownNow);
    reloader.schedulePolls(reloadExecutor);
    LOGGER.info(
        "Node {} is listening: address={} advertisedAddress={} adminAddress={} tls={}",
        config.nodeId(),
        config.listenAddress(),
        config.node().advertisedAddress(),
        config.adminAddress(),
        tls != null);
    LOGGER.info("Node {} has these limits: {}", config.nodeId(), budget.describeLimits());
    var _ = warmUp.thenRunAsync(() -> node.setWarmingUp(false), runtime);
  }

  private void handleFatalError(Throwable cause) {
    // These carry a complete message for the operator; any other needs its stack trace.
    if (!(cause instanceof ClusterOperationException
        || cause instanceof NodeSupersededException
        || cause instanceof NodeRestartException)) {
      LOGGER.error("Node {} has failed", config.nodeId(), cause);
    }
    termination.complete(Optional.of(cause));
  }

  /** Overlaps with the rest of the start. A node that failed to warm up is slower but correct. */
  private void runWarmUp(WarmUpWorkload workload) {
    if (config.warmUpDuration().isZero()) {
      return;
    }
    try {
      long recordCount = workload.exerciseRequestPaths(config.warmUpDuration(), termination);
      LOGGER.info("Warmed up in memory: recordCount={}", recordCount);
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("The warm-up ended early", e);
    } catch (Error e) {
      handleFatalError(e);
    }
  }

  private AccessPolicy createAccessPolicy(List<AccessRule> rules) {
    TlsSettings tls = config.tls();
    return tls == null ? AccessPolicy.ALLOW_ALL : new RuleAccessPolicy(tls, rules);
  }

  /** Runs on the polling thread, so that building the policy does not delay the loop. */
  private void applyRules(StorageNode node, ConfigReloader.Rules reloaded) {
    AccessPolicy policy = createAccessPolicy(reloaded.accessRules());
    runtime.execute(
        () -> {
          node.setAccessPolicy(policy);
          node.setRetentionLimits(reloaded.limits());
        });
  }

  private JournalStore openStore(ProcessBudget budget) throws IOException {
    StartChecks.checkDirectory(config);
    if (!DataDirectory.isFormatted(config.dataDirectory())) {
      throw new IOException(
          "Data directory %s is not formatted. Check that its disk is mounted; for a new or replaced disk, run `puffin node format`."
              .formatted(config.dataDirectory()));
    }
    JournalStore store =
        DataDirectory.open(
            config.dataDirectory(),
            runtime,
            config.store().withCacheBytes(budget.cacheBytes()).withHeapBytes(budget.heapBytes()));
    resources.push(store);
    return store;
  }

  private AuditLog openAuditLog(ZooKeeperMetadataStore metadataStore) {
    AuditLog auditLog = new AuditLog(config.audit(), config.nodeId());
    resources.push(auditLog);
    metadataStore.watch(
        AuditLog.COMMAND_KEY, entry -> auditLog.recordCommand(new String(entry.value(), UTF_8)));
    runtime.setHandshakeRefusalListener(
        (host, cause) ->
            auditLog.recordEntry(
                new AuditEntry("connect", null, host, "handshake_failed", Map.of("cause", cause))));
    return auditLog;
  }

  private void stopNode(Runnable onStopped) {
    if (components == null) {
      runtime.stopListening();
      onStopped.run();
      return;
    }
    StorageNode node = components.node;
    node.prepareShutdown(
        () -> {
          runtime.stopListening();
          node.stop(onStopped);
        });
  }

  private final class AdminView implements AdminRoutes.NodeView {
    @Override
    public Optional<String> findUnreadyCause() {
      if (components == null) {
        return Optional.of("opening the data directory");
      }
      if (components.node.isReady()) {
        return Optional.empty();
      }
      NodeGauges gauges = components.node.getGauges();
      return Optional.of(
          gauges == null
              ? "waiting for ZooKeeper"
              : "warming up or joining partitions: count=" + gauges.repair().joiningCount());
    }

    @Override
    public boolean mayConnect(String principal) {
      return components != null
          ? components.node.mayConnect(principal)
          : initialAccessPolicy.getRights(principal).isAllowed(MessageType.Right.CONNECT, null)
              && !initialAccessPolicy.isUnregisteredNode(principal, Set.of(config.nodeId()));
    }

    @Override
    public List<MetricSnapshot> collectMetrics() {
      return components == null ? List.of() : components.collector.collectMetrics();
    }
  }
}
