package io.puffinwal.server.process;

import static java.util.Objects.requireNonNull;

import io.puffinwal.runtime.Backoff;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.lifecycle.StartHistory;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.node.Migration;
import io.puffinwal.server.warmup.WarmUpWorkload;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node for the lifetime of the process, and starts a new incarnation whenever that can heal
 * it: after a fork or rebuild of the metadata, and after a failure of the store. To the cluster
 * this is a crash and a start. See journal/in-process-restart.md.
 */
public final class NodeSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeSupervisor.class);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(30);

  private final Supplier<NodeConfig> configLoader;
  private final StartHistory startHistory;
  private final Migration migration;
  private final Backoff backoff = new Backoff(Duration.ofMillis(200), MAX_RESTART_DELAY);

  /** Null between two incarnations, so that the next one can use the memory of the previous one. */
  private volatile @Nullable NodeServer server;

  NodeSupervisor(
      Supplier<NodeConfig> configLoader,
      StartHistory startHistory,
      Migration migration,
      NodeServer server) {
    this.migration = migration;
    this.startHistory = startHistory;
    this.configLoader = configLoader;
    this.server = server;
  }

  /**
   * Runs a node until the JVM shuts down, which stops it cleanly, or until it needs an operator.
   *
   * @param configLoader called for each start, so that a restart revives no revoked access rule
   * @return the fatal error, after which the process must exit with a non-zero code
   * @throws IOException as {@link NodeServer#start} does, or if a restart finds no formatted
   *     directory
   */
  public static Optional<Throwable> runUntilShutdown(
      Supplier<NodeConfig> configLoader, WarmUpWorkload workload, Migration migration)
      throws IOException {
    NodeConfig config = configLoader.get();
    AsyncLogStream log = AsyncLogStream.replaceStderr();
    var startHistory = new StartHistory();
    var supervisor =
        new NodeSupervisor(
            configLoader,
            startHistory,
            migration,
            NodeServer.start(config, workload, startHistory, migration));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> supervisor.stopServer(log), "puffin-shutdown"));
    return supervisor.restartUntilTermination();
  }

  /** After a fatal error nothing is left to record, and closing could block on a failed disk. */
  private void stopServer(AsyncLogStream log) {
    NodeServer current = server;
    if (current != null && !current.isTerminated()) {
      current.close();
      log.drainQueue();
    }
  }

  private Optional<Throwable> restartUntilTermination() throws IOException {
    while (true) {
      long startNanos = System.nanoTime();
      Optional<Throwable> failure = requireNonNull(server).awaitTermination();
      if (failure
          .filter(cause -> cause instanceof NodeRestartException || cause instanceof IOException)
          .isEmpty()) {
        return failure;
      }
      LOGGER.warn("The node restarts in this process. {}", failure.get().getMessage());
      requireNonNull(server).close();
      server = null;
      if (System.nanoTime() - startNanos > MAX_RESTART_DELAY.toNanos()) {
        backoff.resetDelay();
      }
      restartServer();
    }
  }

  /** Returns the next incarnation once a start has succeeded. */
  NodeServer restartServer() throws IOException {
    while (true) {
      LockSupport.parkNanos(backoff.computeNextDelayNanos(ThreadLocalRandom.current()));
      // Only a collection frees the previous memory tier, and native memory never causes one.
      System.gc();
      try {
        if (attemptStart(configLoader.get())) {
          return requireNonNull(server);
        }
      } catch (IllegalArgumentException e) {
        // A ConfigException, or an unusable TLS file or secret.
        LOGGER.error("The restart waits for a usable configuration. {}", e.getMessage());
      }
    }
  }

  /** Returns false after a failure that may be transient, such as a read error. */
  private boolean attemptStart(NodeConfig config) throws IOException {
    try {
      // The JVM is warm already.
      server = NodeServer.start(config, (_, _) -> 0, startHistory, migration);
      return true;
    } catch (IOException e) {
      if (!DataDirectory.isFormatted(config.dataDirectory())) {
        throw e;
      }
      LOGGER.error("The restart has failed and is repeated. {}", e.getMessage());
      return false;
    }
  }
}
