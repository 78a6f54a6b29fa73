package io.puffinwal.simulation.runtime;

/**
 * The simulated time for which work occupies a process. Work that makes no call to its loop or its
 * network has no cost beyond that of its task.
 *
 * @param taskNanos for each task, timer and socket read
 * @param messageNanos for each message that is sent or received
 * @param kibibyteNanos for each 1,024 bytes of those messages
 * @param loopCallNanos for each clock read, yield check and new timer, so that a scan has a cost
 */
public record CpuCost(long taskNanos, long messageNanos, long kibibyteNanos, long loopCallNanos) {
  public static final CpuCost NONE = new CpuCost(0, 0, 0, 0);

  /** The order of magnitude of one core. The values are estimates, not a calibration. */
  public static final CpuCost ONE_CORE = new CpuCost(2000, 5000, 1000, 100);

  /** Returns the cost on a processor that is {@code factor} times slower. */
  public CpuCost multiplyBy(long factor) {
    return new CpuCost(
        taskNanos * factor, messageNanos * factor, kibibyteNanos * factor, loopCallNanos * factor);
  }
}
