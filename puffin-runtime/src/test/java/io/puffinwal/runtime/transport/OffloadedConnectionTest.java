package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server that offloads each socket at its first message, and echoes everything. */
@Timeout(120)
class OffloadedConnectionTest {
  private static final QuorumLogId LOG_ID = new QuorumLogId(LogName.of("log"), 0, 1, 0);

  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final NettyRuntime server = NettyRuntime.start("server", null, fatalError::complete);
  private final Semaphore reportedCloses = new Semaphore(0);

  private int port;

  @BeforeEach
  void startListening() throws IOException {

    port = server.listen("127.0.0.1:0", OffloadingListener::new).getPort();
  }

  @AfterEach
  void closeServer() {
    server.close();
    assertThat(fatalError).isNotDone();
  }

  @Test
  void keepsEveryByteInOrderAcrossTheHandover() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      ByteBuf frames = Unpooled.buffer();
      for (int index = 0; index < 60; index++) {
        byte[] payload = new byte[random.nextInt(index % 20 == 3 ? 1 << 20 : 3000)];
        random.nextBytes(payload);
        RecordBatch records = RecordBatch.create(LOG_ID, index, List.of(payload));
        Frames.writeFrame(frames, index, new Records(Result.OK, records));
        Frames.writeFrame(frames, index, Failure.ofUnavailable("text"));
        if (index < 20) {
          writeAppendFrame(frames, records);
        }
      }
      byte[] expectedBytes = ByteBufUtil.getBytes(frames);
      try (Socket socket = connectSocket()) {
        socket.getOutputStream().write(expectedBytes);

        assertThat(socket.getInputStream().readNBytes(expectedBytes.length))
            .isEqualTo(expectedBytes);
      }
    }
  }

  @Test
  void reportsOneCloseForEachClientThatLeavesDuringTheHandover() throws Exception {
    ByteBuf frame = Unpooled.buffer();
    Frames.writeFrame(frame, 0, new Ping());
    for (int count = 0; count < 200; count++) {
      try (Socket socket = connectSocket()) {
        socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
      }
    }

    reportedCloses.acquire(200);
    server.close();
    assertThat(reportedCloses.availablePermits()).isZero();
  }

  @Test
  void offloadsOutgoingBulkConnections() throws Exception {
    RecordingListener listener = new RecordingListener();
    Connection connection =
        CompletableFuture.supplyAsync(
                () -> server.connect("127.0.0.1:" + port, TrafficClass.BULK, listener), server)
            .get();

    server.execute(() -> connection.send(2, new Ping()));
    assertThat(listener.awaitMessage()).isEqualTo(new Ping());
    server.execute(connection::close);

    assertThat(connection).isInstanceOf(OffloadedConnection.class);
    assertThat(listener.awaitClose()).contains("closed locally");
  }

  private static void writeAppendFrame(ByteBuf out, RecordBatch records) {
    int frameOffset = out.writerIndex();
    out.writeZero(AppendFrame.HEADER_BYTES).writeBytes(records.data().duplicate());
    AppendFrame.writeEntry(out, 0, 0, records.firstIndex(), 1, records.getSizeBytes());
    AppendFrame.finishFrame(
        out,
        frameOffset,
        records.getSizeBytes(),
        new AppendFrame.Header(0, 1, records.firstIndex(), 0, 0, 0));
  }

  private Socket connectSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    return socket;
  }

  private final class OffloadingListener implements ConnectionListener {
    private Connection connection;

    OffloadingListener(Connection connection) {
      this.connection = connection;
      ((NettyConnection) connection).setTrafficClass(TrafficClass.BULK);
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      assertThat(server.isLoopThread()).isTrue();
      connection = connection.offloadSocket();
      assertThat(connection).isInstanceOf(OffloadedConnection.class);
      if (message instanceof AppendFrame frame) {
        assertThat(frame.areRecordsIntact(0, LOG_ID.getStableHash())).isTrue();
        assertThat(frame.areRecordsIntact(0, LOG_ID.getStableHash() + 1)).isFalse();
      }
      connection.send(requestId, message);
    }

    @Override
    public void handleClose(String cause) {
      reportedCloses.release();
    }
  }
}
