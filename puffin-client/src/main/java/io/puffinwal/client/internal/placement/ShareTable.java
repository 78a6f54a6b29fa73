package io.puffinwal.client.internal.placement;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Hashes an event loop's logs to <em>shares</em>, and holds each share's partition and its fraction
 * of the loop's load. Not thread-safe.
 */
final class ShareTable {
  private static final int SHARE_COUNT = 64;

  /** The weight of the earlier seconds in a share's moving average. */
  private static final double DECAY_PER_SECOND = 0.9;

  /**
   * Some shares of one partition.
   *
   * @param fraction their part of the event loop's load
   * @param isWhole true if the partition has no other share
   */
  record Selection(int partition, List<Integer> shares, double fraction, boolean isWhole) {}

  private final int[] partitionByShare = new int[SHARE_COUNT];
  private final double[] bytesByShare = new double[SHARE_COUNT];
  private List<Integer> partitions = List.of();

  /** Assigns all shares to {@code partition}. */
  void initialize(int partition) {
    Arrays.fill(partitionByShare, partition);
    partitions = List.of(partition);
  }

  /** Returns the partitions that have a share, which is none before {@link #initialize}. */
  List<Integer> listPartitions() {
    return partitions;
  }

  int getPartition(LogName name) {
    return partitionByShare[computeShare(name)];
  }

  void recordBytes(LogName name, int byteCount) {
    bytesByShare[computeShare(name)] += byteCount;
  }

  /** Call it once per second. */
  void decayLoads() {
    Arrays.setAll(bytesByShare, share -> DECAY_PER_SECOND * bytesByShare[share]);
  }

  void moveShares(Selection selection, int destination) {
    selection.shares.forEach(share -> partitionByShare[share] = destination);
    partitions = Arrays.stream(partitionByShare).distinct().boxed().toList();
  }

  /** Returns all shares of {@code partition}, in descending order of load. */
  Selection selectAll(int partition) {
    List<Integer> shares =
        IntStream.range(0, SHARE_COUNT)
            .filter(share -> partitionByShare[share] == partition)
            .boxed()
            .sorted(Comparator.comparingDouble(share -> -bytesByShare[share]))
            .toList();
    double totalBytes = sumBytes();
    double fraction = shares.stream().mapToDouble(share -> getFraction(share, totalBytes)).sum();
    return new Selection(partition, shares, fraction, /* isWhole= */ true);
  }

  /**
   * Returns the busiest shares of {@code all} that reach {@code minFraction}, or {@code all} if a
   * smaller remainder would be left.
   */
  Selection selectAtLeast(Selection all, double minFraction) {
    double totalBytes = sumBytes();
    double fraction = 0;
    int shareCount = 0;
    while (fraction < minFraction && shareCount < all.shares.size()) {
      fraction += getFraction(all.shares.get(shareCount++), totalBytes);
    }
    return all.fraction - fraction < minFraction / 2
        ? all
        : new Selection(all.partition, all.shares.subList(0, shareCount), fraction, false);
  }

  /** Returns the busiest shares of {@code all} that have a load and fit in {@code maxFraction}. */
  Selection selectAtMost(Selection all, double maxFraction) {
    double totalBytes = sumBytes();
    double fraction = 0;
    List<Integer> shares = new ArrayList<>();
    for (int share : all.shares) {
      if (bytesByShare[share] > 0 && fraction + getFraction(share, totalBytes) <= maxFraction) {
        fraction += getFraction(share, totalBytes);
        shares.add(share);
      }
    }
    return fraction > 0.99 * all.fraction
        ? all
        : new Selection(all.partition, shares, fraction, false);
  }

  private double sumBytes() {
    return Arrays.stream(bytesByShare).sum();
  }

  private double getFraction(int share, double totalBytes) {
    return totalBytes == 0 ? 1.0 / SHARE_COUNT : bytesByShare[share] / totalBytes;
  }

  private static int computeShare(LogName name) {
    return (int) Wire.mixBits(name.getStableHash()) & (SHARE_COUNT - 1);
  }
}
