package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Creates the socket of a connection's first attempt off the loop. If Linux has to double the file
 * descriptor table, that takes tens of milliseconds, and a fault is when a process opens more
 * connections than ever before.
 */
final class SocketSupplier implements ChannelFactory<Channel> {
  private final IoLoop loop;
  private final Executor executor;
  private final ChannelFactory<Channel> factory;
  private final Queue<Channel> preparedSockets = new ConcurrentLinkedQueue<>();

  /** True while a callback runs that has not taken its socket. Used only on the loop. */
  private boolean isSocketReserved;

  @SuppressWarnings("FutureReturnValueIgnored") // Closing a socket throws nothing.
  SocketSupplier(IoLoop loop, Executor executor, ChannelFactory<Channel> factory) {
    this.loop = loop;
    this.executor = executor;
    this.factory = factory;
    loop.getTermination().thenRun(() -> closeSockets(Integer.MAX_VALUE));
  }

  /** Runs {@code callback} on the loop once its first call of {@link #newChannel} cannot block. */
  void prepareSocket(Runnable callback) {
    executor.execute(
        () -> {
          try {
            preparedSockets.add(factory.newChannel());
          } catch (ChannelException e) {
            // The callback's own attempt reports the cause.
          } finally {
            loop.execute(() -> runCallback(callback));
          }
          if (loop.isStopped()) {
            closeSockets(Integer.MAX_VALUE);
          }
        });
  }

  @Override
  public Channel newChannel() {
    Channel socket = isSocketReserved ? preparedSockets.poll() : null;
    isSocketReserved = false;
    return socket != null ? socket : factory.newChannel();
  }

  private void runCallback(Runnable callback) {
    isSocketReserved = true;
    callback.run();
    closeSockets(isSocketReserved ? 1 : 0);
    isSocketReserved = false;
  }

  private void closeSockets(int maxCount) {
    Channel socket;
    for (int count = 0; count < maxCount && (socket = preparedSockets.poll()) != null; count++) {
      socket.unsafe().closeForcibly();
    }
  }
}
