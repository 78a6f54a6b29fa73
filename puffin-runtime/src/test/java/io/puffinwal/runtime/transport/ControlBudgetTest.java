package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.IdentifyPeer;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.ConnectionListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ControlBudgetTest {
  private static final ByteBufAllocator ALLOCATOR = UnpooledByteBufAllocator.DEFAULT;

  private final FlushScheduler scheduler = new FlushScheduler();

  /** The connection has no channel, so it never uses its loop. */
  private final NettyConnection connection =
      new NettyConnection(null, scheduler, new TransportStatistics(), ALLOCATOR, false);

  @Test
  void controlReadsYieldAfterOneSlice() {
    assertThat(scheduler.recordControlRead(connection, 150_000)).isFalse();
    assertThat(scheduler.recordControlRead(connection, 150_000)).isTrue();
  }

  @Test
  void incomingConnectionKeepsItsBudgetWhateverItClaims() throws Exception {
    try (NettyRuntime runtime = NettyRuntime.start("test", null, cause -> {})) {
      Supplier<List<Boolean>> readBudgets =
          () -> {
            NettyConnection incoming = runtime.createConnection(/* isIncoming= */ true);
            incoming.setListener(
                new ConnectionListener() {
                  @Override
                  public void handleMessage(long requestId, Message message) {}

                  @Override
                  public void handleClose(String cause) {}
                });
            incoming.setTrafficClass(TrafficClass.CONTROL);
            ByteBuf frame = ALLOCATOR.directBuffer();
            Frames.writeFrame(frame, 0, new IdentifyPeer());
            incoming.channelRead(null, frame);
            boolean hasBudgetAfterPeerClaim = incoming.hasControlBudget();
            incoming.setAppendAllowed(false);
            incoming.setTrafficClass(TrafficClass.APPEND);
            boolean hasBudgetAfterAppendClaim = incoming.hasControlBudget();
            incoming.markAsPeer();
            incoming.handlerRemoved(null);
            return List.of(
                hasBudgetAfterPeerClaim, hasBudgetAfterAppendClaim, incoming.hasControlBudget());
          };

      assertThat(CompletableFuture.supplyAsync(readBudgets, runtime).get())
          .containsExactly(true, true, false);
    }
  }

  @Test
  void connectionToPeerHasNoControlBudget() {
    connection.setTrafficClass(TrafficClass.CONTROL);
    connection.send(0, new Ping());
    assertThat(connection.hasControlBudget()).isTrue();

    connection.send(0, new IdentifyPeer());
    assertThat(connection.hasControlBudget()).isFalse();
    connection.handlerRemoved(null);
  }
}
