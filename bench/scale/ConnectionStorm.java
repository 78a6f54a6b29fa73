import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.transport.NettyRuntime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Opens many control connections to one node at once, which reconnect as those of clients do. At
 * its end it prints how long the node took from the first handshake to the last.
 */
final class ConnectionStorm implements ChannelListener {
  /** Enough for the node to be the bottleneck. */
  private static final int RUNTIME_COUNT = 6;

  private final AtomicInteger connectCount = new AtomicInteger();
  private final AtomicLong firstConnectNanos = new AtomicLong();
  private volatile long lastConnectNanos;

  public static void main(String[] arguments) throws InterruptedException {
    var options = new Options(arguments);
    var storm = new ConnectionStorm();
    int channelCount = options.getInt("connections", 3000) / RUNTIME_COUNT;
    for (int index = 0; index < RUNTIME_COUNT; index++) {
      storm.startChannels(options.getString("address", ""), channelCount);
    }
    // The remaining time covers the start of this process.
    Thread.sleep(Duration.ofSeconds(Math.max(1, options.getInt("seconds", 30) - 3)));
    System.out.printf(
        "storm: handshakes=%d seconds=%.1f%n",
        storm.connectCount.get(), (storm.lastConnectNanos - storm.firstConnectNanos.get()) / 1e9);
    System.exit(0);
  }

  private void startChannels(String address, int channelCount) {
    NettyRuntime runtime =
        NettyRuntime.start("storm", ConnectionSteps.readTlsSettings(), Throwable::printStackTrace);
    runtime.execute(
        () -> {
          List<NodeChannel> channels =
              Stream.generate(
                      () ->
                          new NodeChannel(
                              runtime,
                              runtime,
                              address,
                              Hello.ANY_CLUSTER,
                              "",
                              TrafficClass.CONTROL,
                              this))
                  .limit(channelCount)
                  .toList();
          // Separate clients do not send their keepalives, one per 100 ticks, at the same time.
          for (int index = 0; index < channelCount; index++) {
            for (int count = index % 100; count > 0; count--) {
              channels.get(index).advanceTick();
            }
          }
          channels.forEach(NodeChannel::connect);
          runtime.schedulePeriodically(
              NodeChannel.TICK, () -> channels.forEach(NodeChannel::advanceTick));
        });
  }

  @Override
  public boolean needsIdlePings(NodeChannel channel) {
    return false;
  }

  @Override
  public void handleConnect(NodeChannel channel) {
    lastConnectNanos = System.nanoTime();
    firstConnectNanos.compareAndSet(0, lastConnectNanos);
    connectCount.incrementAndGet();
  }
}
