package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.TrafficClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
  private final FlushScheduler scheduler = new FlushScheduler();
  private final List<String> writtenNames = new ArrayList<>();

  @Test
  void writesAppendConnectionsBeforeControlAndBulkConnections() {
    queueMessage("bulk", TrafficClass.BULK);
    queueMessage("control", TrafficClass.CONTROL);
    queueMessage("append", TrafficClass.APPEND);

    assertThat(scheduler.flushConnections(() -> false)).isFalse();

    assertThat(writtenNames).containsExactly("append", "control", "bulk");
  }

  @Test
  void defersEachControlConnectionAtMostOnce() {
    queueMessage("control-1", TrafficClass.CONTROL);
    queueMessage("control-2", TrafficClass.CONTROL);
    assertThat(scheduler.flushConnections(() -> !writtenNames.isEmpty())).isTrue();
    assertThat(writtenNames).containsExactly("control-1");

    queueMessage("control-3", TrafficClass.CONTROL);
    queueMessage("append", TrafficClass.APPEND);
    assertThat(scheduler.flushConnections(() -> true)).isTrue();
    assertThat(writtenNames).containsExactly("control-1", "append", "control-2");

    assertThat(scheduler.flushConnections(() -> true)).isFalse();
    assertThat(writtenNames).endsWith("control-3");
  }

  /** No write completes, so the connection never uses its loop. */
  private void queueMessage(String name, TrafficClass trafficClass) {
    NettyConnection connection =
        new NettyConnection(
            null, scheduler, new TransportStatistics(), UnpooledByteBufAllocator.DEFAULT, false);
    ChannelOutboundHandlerAdapter recorder =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            writtenNames.add(name);
            ReferenceCountUtil.release(message);
          }
        };
    new EmbeddedChannel().pipeline().addLast(recorder, connection);
    connection.setTrafficClass(trafficClass);
    connection.establish(null, null);
    connection.send(0, new Ping());
  }
}
