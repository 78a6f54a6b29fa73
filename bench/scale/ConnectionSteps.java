import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A client of count_heap.py that opens, keeps and closes idle control connections to node a1. */
final class ConnectionSteps implements ChannelListener {
  private static final int MAX_PENDING_HANDSHAKES = 4;

  private final Semaphore handshakePermits = new Semaphore(MAX_PENDING_HANDSHAKES);
  private final List<NodeChannel> channels = new ArrayList<>();
  private final NettyRuntime runtime =
      NettyRuntime.start("connections", readTlsSettings(), Throwable::printStackTrace);

  public static void main(String[] arguments) throws Exception {
    new ConnectionSteps().runSteps(new Options(arguments).getInt("connections", 3000));
    System.exit(0);
  }

  static @Nullable TlsSettings readTlsSettings() {
    String certificate = System.getenv("PUFFIN_TLS_CERTIFICATE");
    return certificate == null
        ? null
        : new TlsSettings(
            Path.of(certificate),
            Path.of(System.getenv("PUFFIN_TLS_KEY")),
            Path.of(System.getenv("PUFFIN_TLS_CA")));
  }

  private void runSteps(int connectionCount) throws Exception {
    runtime.execute(
        () ->
            runtime.schedulePeriodically(
                NodeChannel.TICK, () -> channels.forEach(NodeChannel::advanceTick)));
    finishStep("start");
    openChannels(connectionCount);
    finishStep("cold-handshakes");
    closeChannels();
    openChannels(connectionCount);
    closeChannels();
    Thread.sleep(Duration.ofSeconds(5));
    finishStep("closed");
    Thread.sleep(Duration.ofSeconds(15));
    finishStep("idle-without-connections");
    openChannels(connectionCount);
    finishStep("warm-handshakes");
    Thread.sleep(Duration.ofSeconds(15));
    finishStep("keepalives-warm-up");
    Thread.sleep(Duration.ofSeconds(15));
    finishStep("keepalives");
  }

  private void openChannels(int connectionCount) throws InterruptedException {
    String address = System.getenv("PUFFIN_ENDPOINTS").split(",")[0];
    for (int index = 0; index < connectionCount; index++) {
      handshakePermits.acquire();
      runtime.execute(
          () -> {
            channels.add(
                new NodeChannel(
                    runtime, runtime, address, Hello.ANY_CLUSTER, "", TrafficClass.CONTROL, this));
            channels.getLast().connect();
          });
    }
    handshakePermits.acquire(MAX_PENDING_HANDSHAKES);
    handshakePermits.release(MAX_PENDING_HANDSHAKES);
  }

  private void closeChannels() {
    runtime.execute(
        () -> {
          channels.forEach(NodeChannel::close);
          channels.clear();
        });
  }

  private static void finishStep(String name) throws IOException {
    System.out.println(name);
    System.in.read();
  }

  @Override
  public boolean needsIdlePings(NodeChannel channel) {
    return false;
  }

  @Override
  public void handleConnect(NodeChannel channel) {
    handshakePermits.release();
  }
}
