package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The thread that accepts a runtime's TLS sockets and runs its handshakes, each of which takes
 * milliseconds. Incoming ones start one at a time, so that outgoing and unfinished ones do not wait
 * for the queue. See journal/handshake-thread.md.
 */
final class HandshakeThread {
  /** More than the thread completes within the 5 s for which a client waits. */
  static final int MAX_QUEUED_COUNT = 4096;

  private final IoLoop loop;

  /** The channels that no loop has registered, and so would close when it stops. */
  private final Set<Channel> movingChannels = ConcurrentHashMap.newKeySet();

  // Confined to this thread.
  private final Queue<Runnable> nodeHandshakes = new ArrayDeque<>();
  private final Queue<Runnable> clientHandshakes = new ArrayDeque<>();
  private boolean isTaskQueued;

  HandshakeThread(String threadName, IoHandlerFactory factory, Consumer<Throwable> onFatalError) {
    loop = new IoLoop(threadName, factory, new FlushScheduler(), onFatalError);
    loop.start();
  }

  IoLoop getLoop() {
    return loop;
  }

  /**
   * Runs {@code start} in its turn, or returns false if the queue is full. Nodes go first, because
   * the controller declares a node down that it cannot reach. Call it on this thread.
   */
  boolean tryQueueHandshake(boolean isFromNode, Runnable start) {
    Queue<Runnable> queue = isFromNode ? nodeHandshakes : clientHandshakes;
    if (queue.size() >= MAX_QUEUED_COUNT) {
      return false;
    }
    queue.add(start);
    scheduleNextHandshake();
    return true;
  }

  private void scheduleNextHandshake() {
    if (!isTaskQueued && !(nodeHandshakes.isEmpty() && clientHandshakes.isEmpty())) {
      isTaskQueued = true;
      loop.execute(
          () -> {
            isTaskQueued = false;
            (nodeHandshakes.isEmpty() ? clientHandshakes : nodeHandshakes).remove().run();
            scheduleNextHandshake();
          });
    }
  }

  /**
   * Moves {@code channel} from the calling loop to {@code destination}, with reading disabled, and
   * runs {@code onMoved} there. The channel may have closed by then.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A channel that fails to register is closed.
  void moveChannel(Channel channel, IoLoop destination, Runnable onMoved) {
    channel.config().setAutoRead(false);
    movingChannels.add(channel);
    Runnable register =
        () -> {
          movingChannels.remove(channel);
          if (channel.isOpen()) {
            destination
                .getNettyLoop()
                .register(channel)
                .addListener(registered -> destination.runGuarded(onMoved));
          } else {
            onMoved.run();
          }
        };
    channel.deregister().addListener(deregistered -> destination.execute(register));
  }

  /** Stops the thread, which closes its sockets, and waits for it. */
  void stop() {
    loop.requestStop();
    loop.getTermination().join();
  }

  /** Follows the stop of every loop that channels move to. */
  void closeMovingChannels() {
    movingChannels.forEach(channel -> channel.unsafe().closeForcibly());
    movingChannels.clear();
  }
}
