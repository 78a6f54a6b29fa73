package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.puffinwal.protocol.message.IdentifyPeer;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.TrafficClass;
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
  void connectionToPeerHasNoControlBudget() {
    connection.setTrafficClass(TrafficClass.CONTROL);
    connection.send(0, new Ping());
    assertThat(connection.hasControlBudget()).isTrue();

    connection.send(0, new IdentifyPeer());
    assertThat(connection.hasControlBudget()).isFalse();
    connection.handlerRemoved(null);
  }
}
