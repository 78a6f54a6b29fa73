package io.puffinwal.runtime.transport;

import static io.puffinwal.runtime.transport.RecordingListener.TIMEOUT_SECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SocketSupplierTest {
  private final CompletableFuture<Channel> result = new CompletableFuture<>();
  private final IoLoop loop =
      new IoLoop(
          "loop", NioIoHandler.newFactory(), new FlushScheduler(), result::completeExceptionally);
  private final Channel socket = new NioSocketChannel();
  private final SocketSupplier supplier =
      new SocketSupplier(
          loop,
          Runnable::run,
          () -> {
            assertThat(loop.isLoopThread()).isFalse();
            return socket;
          });

  @BeforeEach
  void startLoop() {
    loop.start();
  }

  @AfterEach
  void stopLoop() throws Exception {
    loop.requestStop();
    loop.getTermination().get(TIMEOUT_SECONDS, SECONDS);
  }

  @Test
  void callbackGetsASocketThatTheLoopDidNotCreate() throws Exception {
    supplier.prepareSocket(() -> result.complete(supplier.newChannel()));

    assertThat(result.get(TIMEOUT_SECONDS, SECONDS)).isSameAs(socket);
    stopLoop();
    assertThat(socket.isOpen()).isTrue();
    socket.unsafe().closeForcibly();
  }

  @Test
  void closesAnUnusedSocket() throws Exception {
    supplier.prepareSocket(() -> loop.execute(() -> result.complete(socket)));

    assertThat(result.get(TIMEOUT_SECONDS, SECONDS).isOpen()).isFalse();
  }

  @Test
  void closesASocketThatIsCreatedAfterTheLoopHasStopped() throws Exception {
    stopLoop();

    supplier.prepareSocket(() -> result.complete(socket));

    assertThat(socket.isOpen()).isFalse();
    assertThat(result).isNotDone();
  }
}
