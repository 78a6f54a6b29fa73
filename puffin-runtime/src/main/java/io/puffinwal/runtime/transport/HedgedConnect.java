package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Establishes one TCP connection. The kernel repeats a lost SYN only after a second, so while the
 * first attempt is pending, a second one is restarted at short intervals. The first attempt keeps
 * its whole timeout, which allows round trips longer than that interval. The attempt that completes
 * first decides the result. Used only on the loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing an unused socket has no result of interest.
final class HedgedConnect {
  private static final Duration HEDGE_INTERVAL = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Supplier<ChannelFuture> connector;
  private final Consumer<ChannelFuture> onComplete;
  private final Channel firstChannel;
  private @Nullable Channel hedgeChannel;
  private boolean isComplete;

  private HedgedConnect(
      EventLoop loop,
      Supplier<ChannelFuture> connector,
      Consumer<ChannelFuture> onComplete,
      Channel firstChannel) {
    this.loop = loop;
    this.connector = connector;
    this.onComplete = onComplete;
    this.firstChannel = firstChannel;
  }

  /**
   * Starts to connect.
   *
   * @param connector starts an attempt that has a timeout
   * @param onComplete receives the first attempt that succeeds or fails; the other one is closed
   */
  static void start(
      EventLoop loop, Supplier<ChannelFuture> connector, Consumer<ChannelFuture> onComplete) {
    ChannelFuture attempt = connector.get();
    new HedgedConnect(loop, connector, onComplete, attempt.channel()).watchAttempt(attempt);
  }

  private void watchAttempt(ChannelFuture attempt) {
    if (attempt.isDone()) {
      // If no socket could be created, Netty would run a listener on its global executor.
      handleResult(attempt);
      return;
    }
    attempt.addListener(result -> handleResult(attempt));
    loop.schedule(HEDGE_INTERVAL.toNanos(), this::restartHedge);
  }

  private void restartHedge() {
    if (isComplete) {
      return;
    }
    Channel previousChannel = hedgeChannel;
    ChannelFuture attempt = connector.get();
    hedgeChannel = attempt.channel();
    if (previousChannel != null) {
      previousChannel.close();
    }
    watchAttempt(attempt);
  }

  private void handleResult(ChannelFuture attempt) {
    boolean isFirst = attempt.channel().equals(firstChannel);
    if (isComplete || !(isFirst || attempt.channel().equals(hedgeChannel))) {
      return;
    }
    isComplete = true;
    Channel unusedChannel = isFirst ? hedgeChannel : firstChannel;
    if (unusedChannel != null) {
      unusedChannel.close();
    }
    onComplete.accept(attempt);
  }
}
