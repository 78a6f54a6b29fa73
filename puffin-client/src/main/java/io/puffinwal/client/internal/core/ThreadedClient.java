package io.puffinwal.client.internal.core;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TlsSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link ClientCore} that owns its I/O threads. Thread-safe. */
public final class ThreadedClient extends ClientCore {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadedClient.class);

  private final List<NettyRuntime> runtimes;

  private ThreadedClient(List<NettyRuntime> runtimes, int initialCount, ClientSettings settings) {
    super(
        runtimes.stream().map(runtime -> new Transport(runtime, runtime)).toList(),
        initialCount,
        settings);
    this.runtimes = runtimes;
  }

  /**
   * Starts {@code threadCount} threads. All but {@code initialCount} stay idle, without
   * connections, until the client has many logs.
   *
   * @throws IllegalArgumentException if a TLS file is unreadable or invalid
   */
  public static ThreadedClient start(
      int threadCount, int initialCount, @Nullable TlsSettings tls, ClientSettings settings) {
    CompletableFuture<ThreadedClient> started = new CompletableFuture<>();
    List<NettyRuntime> runtimes = new ArrayList<>();
    try {
      for (int index = 0; index < threadCount; index++) {
        int shardIndex = index;
        Consumer<Throwable> onFatalError =
            cause -> started.join().handleFatalError(shardIndex, cause);
        runtimes.add(NettyRuntime.start("puffin-client-" + index, tls, onFatalError));
      }
    } catch (RuntimeException e) {
      runtimes.forEach(NettyRuntime::close);
      throw e;
    }
    started.complete(new ThreadedClient(runtimes, initialCount, settings));
    return started.join();
  }

  @Override
  public void close() {
    CompletableFuture<Void> closed = closeShards(LoopGate.createClosedException());
    if (runtimes.stream().noneMatch(NettyRuntime::isLoopThread)) {
      closed.join();
    }
  }

  @Override
  CompletableFuture<Void> closeShards(PuffinException cause) {
    return super.closeShards(cause).thenRunAsync(() -> runtimes.forEach(NettyRuntime::close));
  }

  /** Closes the client, so that no caller waits for a thread that has stopped. */
  private void handleFatalError(int shardIndex, Throwable cause) {
    LOG.error("Client stopped after an internal error", cause);
    closeShards(new ClosedException("Client stopped after an internal error: " + cause)).isDone();
    runRemainingTasks(shardIndex, error -> LOG.error("Error while stopping", error));
  }
}
