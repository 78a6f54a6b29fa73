package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionScannerTest {
  private static final int PARTITION_COUNT = 1024;

  private final ManualLoop loop = new ManualLoop(new Random(1));
  private final List<Integer> visitedPartitions = new ArrayList<>();
  private int completionCount;
  private final PartitionScanner scanner =
      new PartitionScanner(loop, visitedPartitions::add, () -> completionCount++);

  @Test
  void visitsEachPartitionOnceAndYieldsToOtherTasks() {
    scanner.addPartitions(selectAllPartitions());
    scanner.addPartitions(selectAllPartitions());
    loop.runUntil(() -> !visitedPartitions.isEmpty());
    assertThat(visitedPartitions).hasSizeLessThan(PARTITION_COUNT / 16);

    loop.runFor(Duration.ofSeconds(1));
    assertThat(visitedPartitions).isEqualTo(IntStream.range(0, PARTITION_COUNT).boxed().toList());
    assertThat(completionCount).isOne();
  }

  @Test
  void reachesLastPartitionAlthoughAllAreAddedAfterEverySlice() {
    for (int count = 0; count < PARTITION_COUNT / 4; count++) {
      int visitCount = visitedPartitions.size();
      scanner.addPartitions(selectAllPartitions());
      loop.runUntil(() -> visitedPartitions.size() > visitCount);
    }

    assertThat(visitedPartitions).contains(PARTITION_COUNT - 1);
  }

  @Test
  void doesNothingWithoutPartitions() {
    scanner.addPartitions(new BitSet());
    loop.runFor(Duration.ofSeconds(1));

    assertThat(visitedPartitions).isEmpty();
    assertThat(completionCount).isZero();
  }

  private static BitSet selectAllPartitions() {
    BitSet partitions = new BitSet();
    partitions.set(0, PARTITION_COUNT);
    return partitions;
  }
}
