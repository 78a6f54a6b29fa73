package io.puffinwal.client.internal.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TruncationBatcherTest {
  private static final Duration COMMIT_LATENCY = Duration.ofMillis(2);

  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final LoopGate gate = new LoopGate(loop);
  private final TruncationBatcher batcher = new TruncationBatcher(loop, gate);
  private final List<Long> startTimes = new ArrayList<>();

  @BeforeEach
  void startTicks() {
    loop.schedulePeriodically(NodeChannel.TICK, batcher::handleTick);
    loop.schedulePeriodically(NodeChannel.TICK, gate::handleTick);
  }

  @Test
  void batchesFrequentIndependentCalls() {
    for (int count = 0; count < 1000; count++) {
      var unused = submitTruncation();
      loop.runFor(Duration.ofMillis(1));
    }
    loop.runFor(NodeChannel.TICK);

    assertThat(startTimes).hasSize(1000);
    assertThat(Set.copyOf(startTimes)).hasSizeLessThan(25);
  }

  @Test
  void neverDelaysACallerThatWaitsForEachResult() {
    submitSequentially();
    loop.runFor(Duration.ofSeconds(1));

    assertThat(startTimes).hasSizeGreaterThanOrEqualTo(500);
  }

  @Test
  void rarelyDelaysSeveralCallersThatWaitForTheirResults() {
    for (int count = 0; count < 8; count++) {
      submitSequentially();
    }
    loop.runFor(Duration.ofSeconds(2));

    assertThat(startTimes).hasSizeGreaterThan(8 * 800);
  }

  private void submitSequentially() {
    var unused = submitTruncation().thenRun(this::submitSequentially);
  }

  private CompletableFuture<Void> submitTruncation() {
    return batcher.submit(
        future -> {
          startTimes.add(loop.getNanoTime());
          loop.schedule(COMMIT_LATENCY.toNanos(), () -> future.complete(null));
        });
  }
}
