package io.puffinwal.runtime.transport;

import io.netty.channel.ChannelFuture;
import io.puffinwal.runtime.EventLoop;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Establishes one TCP connection to any of a host's addresses. Attempts start at short intervals,
 * round-robin over the addresses, and at once after an address has failed.
 *
 * <p>The kernel repeats a lost SYN only after a second, so an address whose first attempt is
 * pending gets a second one, which is restarted in every round. The first attempt keeps its whole
 * timeout, which allows round trips longer than the interval. Used only on the loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing an unused socket has no result of interest.
final class HedgedConnect {
  /** How long a connect waits for one lookup or attempt before it tries an alternative. */
  static final Duration HEDGE_INTERVAL = Duration.ofMillis(200);

  /** An address that has not failed, with its first attempt and at most one hedge. */
  private record Candidate(InetAddress address, List<ChannelFuture> attempts) {}

  private final EventLoop loop;
  private final Function<InetAddress, ChannelFuture> connector;
  private final Consumer<ChannelFuture> onComplete;
  private final Queue<Candidate> candidates = new ArrayDeque<>();
  private EventLoop.@Nullable Timer hedgeTimer;

  private HedgedConnect(
      EventLoop loop,
      Function<InetAddress, ChannelFuture> connector,
      Consumer<ChannelFuture> onComplete) {
    this.loop = loop;
    this.connector = connector;
    this.onComplete = onComplete;
  }

  /**
   * Starts to connect.
   *
   * @param addresses not empty
   * @param connector starts an attempt that has a timeout
   * @param onComplete receives the first attempt that succeeds, or the failure of the last address.
   *     All other attempts are closed
   */
  static void start(
      EventLoop loop,
      List<InetAddress> addresses,
      Function<InetAddress, ChannelFuture> connector,
      Consumer<ChannelFuture> onComplete) {
    HedgedConnect connect = new HedgedConnect(loop, connector, onComplete);
    addresses.forEach(address -> connect.candidates.add(new Candidate(address, new ArrayList<>())));
    connect.startNextAttempt();
  }

  private void startNextAttempt() {
    if (candidates.isEmpty()) {
      return;
    }
    if (hedgeTimer != null) {
      hedgeTimer.cancel();
    }
    Candidate candidate = candidates.remove();
    candidates.add(candidate);
    if (candidate.attempts.size() == 2) {
      candidate.attempts.remove(1).channel().close();
    }
    ChannelFuture attempt = connector.apply(candidate.address);
    candidate.attempts.add(attempt);
    if (attempt.isDone()) {
      // If no socket could be created, Netty would run a listener on its global executor.
      handleResult(candidate, attempt);
      return;
    }
    hedgeTimer = loop.schedule(HEDGE_INTERVAL.toNanos(), this::startNextAttempt);
    attempt.addListener(result -> handleResult(candidate, attempt));
  }

  private void handleResult(Candidate candidate, ChannelFuture attempt) {
    if (!candidate.attempts.remove(attempt)) {
      return;
    }
    closeAttempts(candidate);
    candidates.remove(candidate);
    if (attempt.isSuccess() || candidates.isEmpty()) {
      candidates.forEach(HedgedConnect::closeAttempts);
      candidates.clear();
      onComplete.accept(attempt);
    } else {
      startNextAttempt();
    }
  }

  /** An attempt is removed before it is closed, so the resulting failure is ignored. */
  private static void closeAttempts(Candidate candidate) {
    while (!candidate.attempts.isEmpty()) {
      candidate.attempts.remove(0).channel().close();
    }
  }
}
