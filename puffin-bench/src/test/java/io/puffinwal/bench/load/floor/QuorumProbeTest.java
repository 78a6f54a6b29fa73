package io.puffinwal.bench.load.floor;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@Tag("slow")
class QuorumProbeTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void oneStalledPeerDoesNotBlockTheQuorum() throws Exception {
    QuorumProbe.Result result = measureWithStalledPeers(1, Duration.ofSeconds(1));
    // A probe waits its whole timeout for the stalled peer, so only a slow run gets a long one.
    if (Double.isInfinite(result.quorumMs().max())) {
      result = measureWithStalledPeers(1, Duration.ofMinutes(1));
    }

    assertThat(result.quorumMs().max()).isFinite();
    assertThat(result.peerMs().getFirst().p50()).isInfinite();
  }

  @Test
  void twoStalledPeersMakeEveryLatencyInfinite() throws Exception {
    QuorumProbe.Result result = measureWithStalledPeers(2, Duration.ofMillis(100));

    assertThat(result.quorumMs().p50()).isInfinite();
    assertThat(result.worstWindowP99Ms()).isInfinite();
    assertThat(result.quorumMs().count()).isEqualTo(20);
  }

  /** A stalled peer never reads, and the 20 MiB of writes exceed its socket buffers. */
  private static QuorumProbe.Result measureWithStalledPeers(int stalledCount, Duration timeout)
      throws Exception {
    try (var server = new EchoServer(ANY_PORT);
        var stalled = ServerSocketChannel.open().bind(ANY_PORT)) {
      List<InetSocketAddress> peers =
          new ArrayList<>(
              Collections.nCopies(stalledCount, (InetSocketAddress) stalled.getLocalAddress()));
      peers.addAll(Collections.nCopies(QuorumProbe.PEER_COUNT - stalledCount, server.getAddress()));
      return QuorumProbe.measureWrites(
          peers, new QuorumProbe.Schedule(1 << 20, Duration.ofMillis(1), 0, 20, timeout));
    }
  }
}
