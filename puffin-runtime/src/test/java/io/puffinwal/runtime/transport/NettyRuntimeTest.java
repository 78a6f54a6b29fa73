package io.puffinwal.runtime.transport;

import static io.puffinwal.runtime.transport.RecordingListener.TIMEOUT_SECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NettyRuntimeTest {
  private final CompletableFuture<Throwable> serverError = new CompletableFuture<>();
  private final CompletableFuture<Throwable> clientError = new CompletableFuture<>();
  private final NettyRuntime server = NettyRuntime.start("server", null, serverError::complete);
  private final NettyRuntime client = NettyRuntime.start("client", null, clientError::complete);
  private final RecordingListener listener = new RecordingListener();

  @AfterEach
  void closeRuntimes() {
    client.close();
    server.close();
    assertThat(clientError).isNotDone();
  }

  @ParameterizedTest
  @EnumSource
  void deliversMessagesOfAllSizesInOrder(TrafficClass trafficClass) throws Exception {
    Random random = new Random(1);
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      int length = random.nextInt(index % 500 == 0 ? 6 << 20 : 3000);
      messages.add(Failure.ofUnavailable(index + "x".repeat(length)));
    }
    Connection connection = connect(listen(EchoListener::new), trafficClass);
    messages.forEach(message -> client.execute(() -> connection.send(2, message)));

    for (Message expected : messages) {
      assertThat(listener.awaitMessage().equals(expected)).isTrue();
    }
    assertThat(callOnClient(connection::getQueuedBytes)).isZero();
    assertThat(callOnClient(() -> client.getStatistics().getQueuedBytes())).isZero();
  }

  @Test
  void runsLoopAndSecondControlTaskWhileFirstOneBlocks() throws Exception {
    CompletableFuture<Void> secondResult = new CompletableFuture<>();
    CompletableFuture<Boolean> isResultOnLoop = new CompletableFuture<>();
    client.execute(
        () -> {
          client.offloadControlTask(
              secondResult::join, result -> isResultOnLoop.complete(client.isLoopThread()));
          client.offloadControlTask(() -> 2, result -> secondResult.complete(null));
        });

    assertThat(isResultOnLoop.get(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void reportsExceptionOfControlTaskAsFatalError() throws Exception {
    server.execute(() -> server.offloadControlTask(() -> Integer.parseInt("x"), result -> {}));

    assertThat(serverError.get(1, TimeUnit.MINUTES)).isInstanceOf(NumberFormatException.class);
  }

  @Test
  void answersOversizedFrameWithFailureAndCloses() throws Exception {
    int port = Addresses.parse(listen(EchoListener::new)).getPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(new byte[] {0x7f, 0, 0, 0, 0, 0, 0, 0});
      socket.getOutputStream().write(new byte[1 << 20]);

      Frames.readFrame(
          Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes()), listener::handleMessage);
    }

    Failure failure = (Failure) listener.awaitMessage();
    assertThat(failure.code()).isEqualTo(Failure.Code.INVALID_REQUEST);
    assertThat(failure.description()).contains("length=2130706432");
    assertThat(serverError).isNotDone();
  }

  @Test
  void deliversLastMessageBeforeClose() throws Exception {
    Failure failure = Failure.ofUnavailable("closing");
    String address =
        listen(
            connection -> {
              connection.send(0, failure);
              connection.close();
              return new EchoListener(connection);
            });
    connect(address, TrafficClass.CONTROL);

    assertThat(listener.awaitMessage()).isEqualTo(failure);
    assertThat(listener.awaitClose()).contains("closed by the other end");
  }

  @Test
  void queuesWhileReceiverIsPausedAndResumes() throws Exception {
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    String address = listenWithReadsDisabled(accepted);
    Connection connection = connect(address, TrafficClass.APPEND);
    Message message = Failure.ofUnavailable("x".repeat(1 << 20));
    for (int index = 0; index < 64; index++) {
      client.execute(() -> connection.send(2, message));
    }
    Connection serverEnd = accepted.get(TIMEOUT_SECONDS, SECONDS);
    assertThat(callOnClient(connection::getQueuedBytes)).isGreaterThan(16 << 20);
    assertThat(listener.getPendingMessageCount()).isZero();
    assertThat(callOnClient(connection::isInRetransmissionBackoff)).isFalse();

    server.execute(() -> serverEnd.setReadEnabled(true));

    for (int index = 0; index < 64; index++) {
      assertThat(listener.awaitMessage().equals(message)).isTrue();
    }
  }

  @Test
  void copiesSparseSharedBuffersInsteadOfRetainingThemForAPausedReceiver() throws Exception {
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    String address = listenWithReadsDisabled(accepted);
    Connection connection = connect(address, TrafficClass.APPEND);
    Message large = Failure.ofUnavailable("x".repeat(900_000));
    Message small = Failure.ofUnavailable("y");
    ByteBuf full = client.allocateBuffer(1 << 20);
    ByteBuf sparse = client.allocateBuffer(1 << 20);
    Frames.writeFrame(full, 2, large);
    Frames.writeFrame(sparse, 2, small);
    Connection serverEnd = accepted.get(TIMEOUT_SECONDS, SECONDS);
    int largeCount = 0;
    for (; callOnClient(connection::getQueuedBytes) < 16 << 20; largeCount++) {
      client.execute(() -> connection.sendSharedFrames(full, () -> {}));
    }

    CompletableFuture<Void> written = new CompletableFuture<>();
    client.execute(() -> connection.sendSharedFrames(sparse, () -> written.complete(null)));

    assertThat(callOnClient(sparse::refCnt)).isOne();
    assertThat(callOnClient(full::refCnt)).isGreaterThan(1);
    assertThat(written).isNotDone();
    server.execute(() -> serverEnd.setReadEnabled(true));
    for (int index = 0; index < largeCount; index++) {
      assertThat(listener.awaitMessage().equals(large)).isTrue();
    }
    assertThat(listener.awaitMessage()).isEqualTo(small);
    assertThat(written).isDone();
    assertThat(callOnClient(() -> full.release() && sparse.release())).isTrue();
  }

  @Test
  void reportsListenerExceptionAsFatalAndClosesConnections() throws Exception {
    RuntimeException error = new IllegalStateException("invariant violated");
    String address =
        listen(
            connection ->
                new ConnectionListener() {
                  @Override
                  public void handleMessage(long requestId, Message message) {
                    connection.send(requestId, message);
                    throw error;
                  }

                  @Override
                  public void handleClose(String cause) {}
                });
    Connection connection = connect(address, TrafficClass.CONTROL);
    client.execute(() -> connection.send(2, new Ping()));

    assertThat(serverError.get(TIMEOUT_SECONDS, SECONDS)).isSameAs(error);
    listener.awaitClose();
    assertThat(listener.getPendingMessageCount()).isZero();
    assertThat(callOnClient(connection::isInRetransmissionBackoff)).isFalse();
  }

  @Test
  void reportsWriteCallbackExceptionAsFatal() throws Exception {
    RuntimeException error = new IllegalStateException("invariant violated");
    ByteBuf frame = Unpooled.buffer();
    Frames.writeFrame(frame, 2, new Ping());
    String address =
        listen(
            connection -> {
              connection.sendSharedFrames(
                  frame,
                  () -> {
                    server.execute(() -> serverError.complete(new AssertionError("Not stopped")));
                    throw error;
                  });
              return new EchoListener(connection);
            });
    connect(address, TrafficClass.CONTROL);

    assertThat(serverError.get(TIMEOUT_SECONDS, SECONDS)).isSameAs(error);
  }

  @Test
  void reportsTimerExceptionAsFatal() throws Exception {
    RuntimeException error = new IllegalStateException("invariant violated");
    Runnable failingTask =
        () -> {
          throw error;
        };
    server.execute(() -> server.schedule(1000, failingTask));

    assertThat(serverError.get(TIMEOUT_SECONDS, SECONDS)).isSameAs(error);
  }

  @Test
  void reportsMalformedAddressToListener() throws Exception {
    connect("no-port", TrafficClass.CONTROL);

    assertThat(listener.awaitClose()).contains("invalid address 'no-port'");
  }

  @Test
  void namesAddressThatIsInUse() throws Exception {
    String address = listen(EchoListener::new);

    assertThatThrownBy(() -> client.listen(address, EchoListener::new))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Cannot listen on " + address);
  }

  @Test
  void runsTimersWhileTaskResubmitsItself() throws Exception {
    CountDownLatch timerRun = new CountDownLatch(1);
    client.execute(
        new Runnable() {
          @Override
          public void run() {
            client.execute(this);
          }
        });
    client.execute(() -> client.schedule(1000, timerRun::countDown));

    assertThat(timerRun.await(TIMEOUT_SECONDS, SECONDS)).isTrue();
  }

  @Test
  void losesNoWakeup() throws Exception {
    for (int index = 0; index < 20_000; index++) {
      assertThat(callOnClient(client::isLoopThread)).isTrue();
    }
  }

  private String listenWithReadsDisabled(CompletableFuture<Connection> accepted) throws Exception {
    return listen(
        connection -> {
          connection.setReadEnabled(false);
          accepted.complete(connection);
          return new EchoListener(connection);
        });
  }

  private String listen(Function<Connection, ConnectionListener> acceptor) throws IOException {
    return "127.0.0.1:" + server.listen("127.0.0.1:0", acceptor).getPort();
  }

  private Connection connect(String address, TrafficClass trafficClass) throws Exception {
    return callOnClient(() -> client.connect(address, trafficClass, listener));
  }

  private <T> T callOnClient(Supplier<T> supplier) throws Exception {
    return CompletableFuture.supplyAsync(supplier, client).get(TIMEOUT_SECONDS, SECONDS);
  }
}
