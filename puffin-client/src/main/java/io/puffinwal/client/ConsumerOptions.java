package io.puffinwal.client;

import java.time.Duration;

/**
 * The options of an {@link EventConsumer}. Each one needs feature level 6. Immutable.
 *
 * <p>The registration stores {@code includesInternalLogs} and {@code isExemptFromCap}. An open can
 * turn them on, and they then apply to all later opens until the consumer is dropped.
 *
 * @param changeInterval see {@link #withLogChanges}; zero if no changes are reported
 * @param hasPeriodicDelivery see {@link #withPeriodicDelivery}
 */
public record ConsumerOptions(
    Duration changeInterval,
    boolean hasPeriodicDelivery,
    boolean includesInternalLogs,
    boolean isExemptFromCap) {
  private static final Duration MIN_CHANGE_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_CHANGE_INTERVAL = Duration.ofDays(1);

  /** Records only, as a {@link LogConsumer} receives them. */
  public static final ConsumerOptions DEFAULT =
      new ConsumerOptions(Duration.ZERO, false, false, false);

  /** Throws {@link IllegalArgumentException} for an invalid {@code changeInterval}. */
  public ConsumerOptions {
    if (!changeInterval.isZero()) {
      checkInterval(changeInterval);
    } else if (hasPeriodicDelivery) {
      throw new IllegalArgumentException(
          "hasPeriodicDelivery needs a changeInterval: call withLogChanges first");
    }
  }

  /**
   * Adds {@link LogChange} and {@link SlotProgress} to the stream.
   *
   * @param interval how often the consumer asks a majority of zones for the state of all its logs,
   *     which finds truncations, opens and progress; from 100 ms to 1 day
   */
  public ConsumerOptions withLogChanges(Duration interval) {
    checkInterval(interval);
    return new ConsumerOptions(
        interval, hasPeriodicDelivery, includesInternalLogs, isExemptFromCap);
  }

  /**
   * Reads each log's new records as one page per change interval, instead of receiving a push at
   * each commit. A record then arrives up to one interval later, but {@link SlotProgress} does not,
   * and the nodes' event loops have much less work. Use it if only the progress is urgent.
   *
   * @throws IllegalArgumentException unless {@link #withLogChanges} was called before
   */
  public ConsumerOptions withPeriodicDelivery() {
    return new ConsumerOptions(changeInterval, true, includesInternalLogs, isExemptFromCap);
  }

  /**
   * Makes the empty prefix also cover the logs under {@code _groups/} and {@code _snapshots/}. Any
   * other prefix covers all logs that start with it.
   */
  public ConsumerOptions withInternalLogs() {
    return new ConsumerOptions(changeInterval, hasPeriodicDelivery, true, isExemptFromCap);
  }

  /**
   * Keeps {@code consumers.maxHeldShare} from expiring the consumer, so it fills the disks if it
   * stops. The open that turns this on needs the right {@code admin} on the prefix.
   */
  public ConsumerOptions withCapExemption() {
    return new ConsumerOptions(changeInterval, hasPeriodicDelivery, includesInternalLogs, true);
  }

  /** Returns true after {@link #withLogChanges}. */
  public boolean reportsChanges() {
    return !changeInterval.isZero();
  }

  private static void checkInterval(Duration interval) {
    if (interval.compareTo(MIN_CHANGE_INTERVAL) < 0
        || interval.compareTo(MAX_CHANGE_INTERVAL) > 0) {
      throw new IllegalArgumentException(
          "changeInterval must be from 100 ms to 1 day: value=" + interval);
    }
  }
}
