package io.puffinwal.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.transport.NettyRuntime;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A channel that sends enough shared frames moves its socket. The test advances the ticks. */
@Timeout(120)
class NodeChannelOffloadTest {
  private static final QuorumLogId LOG_ID = new QuorumLogId(LogName.of("log"), 0, 1, 0);
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final String THREAD_NAME = "offloading-writer";

  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final BlockingQueue<Long> answeredIds = new LinkedBlockingQueue<>();

  @AutoClose
  private final NettyRuntime node = NettyRuntime.start("node", null, fatalError::complete);

  @AutoClose
  private final NettyRuntime writer = NettyRuntime.start(THREAD_NAME, null, fatalError::complete);

  private final NodeChannel channel;
  private long nextStreamId = 1;

  NodeChannelOffloadTest() throws IOException {
    writer.setReceiveThreadCount(1);
    String address = "127.0.0.1:" + node.listen("127.0.0.1:0", NodeListener::new).getPort();
    ChannelListener listener =
        new ChannelListener() {
          @Override
          public void handleStreamMessage(NodeChannel source, long streamId, Message message) {
            answeredIds.add(writer.isLoopThread() ? streamId : -1);
          }
        };
    channel =
        new NodeChannel(writer, writer, address, CLUSTER_ID, "a1", TrafficClass.APPEND, listener);
  }

  @Test
  void movesItsSocketOnlyAtAHighRateAndKeepsAllFramesInOrder() throws InterruptedException {
    for (int window = 0; window < 10; window++) {
      sendMebibytes(60);
      for (int tick = 0; tick < 20; tick++) {
        writer.execute(channel::advanceTick);
      }
    }
    assertThat(hasSocketThread()).isFalse();

    // Without ticks the window never ends, so it reaches both limits at any speed.
    while (!hasSocketThread()) {
      sendMebibytes(20);
    }
    sendMebibytes(20);

    assertThat(fatalError).isNotDone();
  }

  private void sendMebibytes(int mebibyteCount) throws InterruptedException {
    for (int count = 0; count < mebibyteCount; count++) {
      long firstStreamId = nextStreamId;
      for (int index = 0; index < 4; index++, nextStreamId += 2) {
        long streamId = nextStreamId;
        writer.execute(() -> sendFrame(streamId));
      }
      for (long streamId = firstStreamId; streamId < nextStreamId; streamId += 2) {
        assertThat(answeredIds.take()).isEqualTo(streamId);
      }
    }
  }

  private void sendFrame(long streamId) {
    RecordBatch records = RecordBatch.create(LOG_ID, streamId, List.of(new byte[256 << 10]));
    ByteBuf frame = writer.allocateBuffer(257 << 10);
    Frames.writeFrame(frame, streamId, new Records(Result.OK, records));
    channel.sendSharedFrames(frame, () -> {});
    frame.release();
  }

  private static boolean hasSocketThread() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals(THREAD_NAME + "-rx-0"));
  }

  /** Answers an intact batch with its stream id, and a damaged one with 0. */
  private record NodeListener(Connection connection) implements ConnectionListener {
    @Override
    public void handleMessage(long requestId, Message message) {
      if (message instanceof Hello) {
        connection.send(0, new Welcome(Frames.PROTOCOL_VERSION, CLUSTER_ID, "a1"));
      } else if (message instanceof Records page) {
        connection.send(page.records().isIntact(LOG_ID) ? requestId : 0, new Ping());
      }
    }

    @Override
    public void handleClose(String cause) {}
  }
}
