package io.puffinwal.protocol;

import java.util.stream.IntStream;

/**
 * The hash slots into which the instances of a consumer divide its logs. A slot and the partition
 * of a metadata log are remainders of the same hash, so an instance watches only some partitions.
 */
public final class ConsumerSlots {
  public static final int SLOT_COUNT = 64;

  private ConsumerSlots() {}

  public static int computeSlot(LogName log) {
    return Math.floorMod(log.getStableHash(), SLOT_COUNT);
  }

  /** Returns the partitions that can have metadata logs of {@code slot}. */
  public static IntStream streamPartitions(int slot, int partitionCount) {
    int commonDivisor = Math.min(SLOT_COUNT, Integer.lowestOneBit(partitionCount));
    return IntStream.iterate(
        slot % commonDivisor,
        partition -> partition < partitionCount,
        partition -> partition + commonDivisor);
  }
}
