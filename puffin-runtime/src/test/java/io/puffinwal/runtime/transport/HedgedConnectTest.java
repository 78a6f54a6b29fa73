package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalAddress;
import io.netty.util.NetUtil;
import io.puffinwal.runtime.EventLoop;
import java.net.ConnectException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("FutureReturnValueIgnored") // Embedded channels run listeners at once.
class HedgedConnectTest implements EventLoop {
  private static final List<InetAddress> ADDRESSES =
      Stream.of("127.0.0.1", "127.0.0.2", "127.0.0.3")
          .map(NetUtil::createInetAddressFromIpAddressString)
          .toList();

  private final List<InetAddress> attemptedAddresses = new ArrayList<>();
  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private final List<ChannelPromise> attempts = new ArrayList<>();
  private final List<ChannelFuture> results = new ArrayList<>();

  private void startFourAttempts() {
    HedgedConnect.start(this, ADDRESSES.subList(0, 1), this::startAttempt, results::add);
    for (int count = 0; count < 3; count++) {
      timers.remove().run();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "3, true", "3, false"})
  void reportsTheFirstOrLatestAttemptAndClosesTheOthers(int attemptIndex, boolean isSuccess) {
    startFourAttempts();
    assertThat(listOpenAttempts()).containsExactly(attempts.get(0), attempts.get(3));
    assertThat(results).isEmpty();
    ChannelPromise attempt = attempts.get(attemptIndex);

    if (isSuccess) {
      attempt.setSuccess();
    } else {
      attempt.setFailure(new ConnectException());
    }
    timers.remove().run();

    assertThat(results).containsExactly(attempt);
    assertThat(listOpenAttempts()).containsExactly(attempt);
    assertThat(timers).isEmpty();
  }

  @Test
  void reachesThirdAddressWhenFirstRefusesAndSecondIsSilent() {
    HedgedConnect.start(this, ADDRESSES, this::startAttempt, results::add);

    attempts.get(0).channel().close();
    timers.remove().run();
    attempts.get(2).setSuccess();

    assertThat(attemptedAddresses).isEqualTo(ADDRESSES);
    assertThat(results).containsExactly(attempts.get(2));
    assertThat(listOpenAttempts()).containsExactly(attempts.get(2));
  }

  @Test
  void failsOnlyAfterEveryAddressHasFailed() {
    HedgedConnect.start(this, ADDRESSES, this::startAttempt, results::add);

    for (int index = 0; index < ADDRESSES.size(); index++) {
      assertThat(results).isEmpty();
      attempts.get(index).channel().close();
    }

    assertThat(attemptedAddresses).isEqualTo(ADDRESSES);
    assertThat(results).containsExactly(attempts.get(2));
  }

  /** Netty reports this failure on a thread of its own, with a channel that cannot be closed. */
  @Test
  void reportsFailureToCreateTheSocketOnTheCallingThread() {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(new EmbeddedChannel().eventLoop())
            .channelFactory(
                (ChannelFactory<Channel>)
                    () -> {
                      throw new ChannelException("Too many open files");
                    })
            .handler(new ChannelInboundHandlerAdapter());
    CompletableFuture<Thread> callbackThread = new CompletableFuture<>();

    HedgedConnect.start(
        this,
        ADDRESSES,
        address -> bootstrap.connect(new LocalAddress("unused")),
        attempt -> callbackThread.complete(Thread.currentThread()));

    assertThat(callbackThread.join()).isSameAs(Thread.currentThread());
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public RandomGenerator getRandom() {
    return new SplittableRandom(1);
  }

  /** Like a socket's, the attempt fails when its channel is closed. */
  private ChannelFuture startAttempt(InetAddress address) {
    attemptedAddresses.add(address);
    EmbeddedChannel channel = new EmbeddedChannel();
    ChannelPromise attempt = channel.newPromise();
    channel.closeFuture().addListener(closed -> attempt.tryFailure(new ConnectException()));
    attempts.add(attempt);
    return attempt;
  }

  private List<ChannelPromise> listOpenAttempts() {
    return attempts.stream().filter(attempt -> attempt.channel().isOpen()).toList();
  }
}
