package io.puffinwal.testkit;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.warmup.ScratchCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Three real storage nodes in this JVM, in the zones a, b and c, with disks and metadata in memory.
 * They listen on free loopback ports, without TLS. Needs Java 25.
 *
 * <p>Thread-safe. A method that injects or ends a fault blocks until that has taken effect, so it
 * must not be called on a client's I/O thread. It throws {@link IllegalStateException} if the
 * cluster is closed or a node has failed.
 */
public final class TestCluster implements AutoCloseable {
  private static final long DEFAULT_NODE_CAPACITY_BYTES = 128 << 20;
  private static final long MIN_NODE_CAPACITY_BYTES = 32 << 20;

  /** Only completes exceptionally. */
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private final ZoneIsolator isolator = new ZoneIsolator();
  private final UnknownOutcomeInjector injector = new UnknownOutcomeInjector();
  private final UUID clusterId = UUID.randomUUID();
  private final NettyRuntime runtime;
  private final String endpoints;

  @SuppressWarnings("UnnecessaryMethodReference") // It hides the machine id.
  private TestCluster(long nodeCapacityBytes) throws IOException {
    runtime =
        NettyRuntime.start(
            "puffin-test-cluster",
            null,
            cause ->
                termination.completeExceptionally(
                    new IllegalStateException("A node of the test cluster failed.", cause)));
    ScratchCluster.Acceptor acceptor =
        (zone, node, connection) ->
            isolator.acceptConnection(
                zone,
                connection,
                accepted -> injector.wrapSession(zone, accepted, node.acceptConnection(accepted)));
    // Unlike the runtime itself, this network has no machine id, which only Linux provides.
    var options =
        new ScratchCluster.Options(
            "test-", nodeCapacityBytes, runtime::connect, acceptor, () -> NodeMetrics.NONE);
    try {
      endpoints = waitForResult(ScratchCluster.start(runtime, clusterId, options));
    } catch (Throwable e) {
      runtime.close();
      throw e;
    }
  }

  /** Starts a cluster with 128 MiB per node, and returns when it is ready. */
  public static TestCluster start() {
    return start(DEFAULT_NODE_CAPACITY_BYTES);
  }

  /**
   * Starts a cluster, and returns when it is ready.
   *
   * @param nodeCapacityBytes the most heap that each node's disk uses; at least 32 MiB
   */
  public static TestCluster start(long nodeCapacityBytes) {
    if (nodeCapacityBytes < MIN_NODE_CAPACITY_BYTES) {
      throw new IllegalArgumentException(
          "nodeCapacityBytes must be at least %d: value=%d"
              .formatted(MIN_NODE_CAPACITY_BYTES, nodeCapacityBytes));
    }
    try {
      ClassPreloader.startPreloading();
      return new TestCluster(nodeCapacityBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a builder with this cluster's endpoints, its id and the zone a. Its client therefore
   * ignores the variables {@code PUFFIN_CLUSTER_ID} and {@code PUFFIN_ZONE}.
   */
  public PuffinClientBuilder createClientBuilder() {
    return PuffinClient.createBuilder(endpoints).setClusterId(clusterId).setZone("a");
  }

  /** Returns the argument for {@link PuffinClientBuilder#setClusterId}. */
  public UUID getClusterId() {
    return clusterId;
  }

  /** Returns the argument for {@link PuffinClient#createBuilder}. */
  public String getEndpoints() {
    return endpoints;
  }

  /**
   * Takes over a log as another process would, and closes the new writer. The previous writer's
   * next append fails with {@link io.puffinwal.client.AppendRejectedException}.
   *
   * @return the epoch of the takeover
   * @throws io.puffinwal.client.LogNotFoundException if the log does not exist
   * @throws io.puffinwal.client.UnavailableException after 10 s without a majority
   */
  public long fenceLog(String name) {
    if (termination.isDone()) {
      // Another process may have bound the port by now.
      waitForResult(termination);
    }
    try (PuffinClient client = createClientBuilder().build()) {
      // An open alone would create a misspelled log.
      waitForResult(client.openReader(name).getRange());
      return waitForResult(client.openWriter(name)).getEpoch();
    }
  }

  /**
   * Makes the next append to a log fail with {@link io.puffinwal.client.OutcomeUnknownException}.
   * Call it while the log has no pending append; the log need not exist yet.
   *
   * <p>The writer stops with a {@link io.puffinwal.client.RequestRefusedException}, and none of its
   * later appends is committed. Other logs and later writers of this log are unaffected.
   *
   * @param outcome what {@link PuffinClient#resolveAppend} answers after the log's next open
   */
  public void forceUnknownOutcome(String name, AppendOutcome outcome) {
    LogName logName = LogName.of(name);
    Objects.requireNonNull(outcome, "outcome");
    runOnLoop(() -> injector.scheduleFault(logName, outcome));
  }

  /**
   * Makes the zones b and c unreachable until {@link #restoreMajority}. New appends stay pending,
   * and operations that need a majority fail with {@link io.puffinwal.client.UnavailableException}
   * after the client's operation timeout. Idempotent.
   */
  public void loseMajority() {
    runOnLoop(() -> isolator.setUnreachableZones(Set.of("b", "c")));
  }

  /** Makes all zones reachable. Pending appends commit when their client reconnects. Idempotent. */
  public void restoreMajority() {
    runOnLoop(() -> isolator.setUnreachableZones(Set.of()));
  }

  /** Stops the nodes, and releases their ports and threads. Closes no client. Idempotent. */
  @Override
  public void close() {
    termination.completeExceptionally(new IllegalStateException("The test cluster is closed."));
    runtime.close();
  }

  private void runOnLoop(Runnable task) {
    waitForResult(CompletableFuture.runAsync(task, runtime));
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    try {
      CompletableFuture.anyOf(termination, future).join();
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
