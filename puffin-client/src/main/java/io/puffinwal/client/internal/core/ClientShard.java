package io.puffinwal.client.internal.core;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.HomeNodes;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.client.internal.reader.SharedReadState;
import io.puffinwal.client.internal.writer.PendingRelease;
import io.puffinwal.client.internal.writer.WriteService;
import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The deterministic client of one event loop. Its methods may be called from any thread. */
record ClientShard(
    CallDispatcher dispatcher,
    ClusterView cluster,
    ReadService reads,
    WriteService writes,
    AtomicInteger pendingOpenCount) {
  static ClientShard start(
      EventLoop loop,
      Network network,
      ClientSettings settings,
      AtomicReference<UUID> clusterId,
      SharedReadState sharedReads,
      ClusterClock clock,
      @Nullable ClusterView sibling) {
    CallDispatcher dispatcher = new CallDispatcher(loop);
    ClusterView cluster = new ClusterView(loop, network, settings, clusterId, sharedReads.window());
    ReadService reads = new ReadService(cluster, sharedReads);
    WriteService writes = new WriteService(cluster, dispatcher, reads, clock);
    cluster.addWatcher(dispatcher);
    dispatcher.tryExecute(() -> cluster.start(sibling));
    return new ClientShard(dispatcher, cluster, reads, writes, new AtomicInteger());
  }

  CompletableFuture<LogWriter> openWriter(
      LogName name, long epoch, @Nullable CompletionStage<?> release) {
    pendingOpenCount.incrementAndGet();
    CompletableFuture<LogWriter> opened =
        dispatcher.submit(
            future ->
                writes.openWriter(
                    name,
                    epoch,
                    release == null ? null : PendingRelease.wrapStage(release),
                    future));
    opened.whenComplete((writer, failure) -> pendingOpenCount.decrementAndGet()).isDone();
    return opened;
  }

  /** Runs {@code connect} on the event loop, once the cluster state is known. */
  void openConnections(Consumer<HomeNodes> connect) {
    dispatcher.tryExecute(
        () ->
            cluster.runWhenReady(
                new Scope(cause -> {}), () -> connect.accept(cluster.getHomeNodes())));
  }

  /** Returns the number of writers that are open or being opened. */
  long countWriters() {
    return pendingOpenCount.get() + cluster.getCounters().get(Counters.Name.ACTIVE_WRITERS);
  }

  long countStreams() {
    return reads.getStreamCount();
  }

  /** Fails everything that is pending with {@code cause}, then runs {@code onClosed}. */
  void close(PuffinException cause, Runnable onClosed) {
    dispatcher.close(
        cause,
        () -> {
          writes.close(cause);
          reads.close(cause);
          // Before the channels close, which a call would report as unreachable nodes.
          dispatcher.abortPendingCalls();
          cluster.close(cause);
          onClosed.run();
        });
  }
}
