package io.puffinwal.protocol.cluster;

/**
 * The options of a {@link ConsumerRegistration}. They are set only from feature level 6 on, and are
 * never cleared.
 *
 * @param includesInternalLogs whether the empty prefix covers the logs of groups and snapshots
 * @param isExemptFromCap whether no node expires the consumer
 */
public record ConsumerFlags(boolean includesInternalLogs, boolean isExemptFromCap) {
  public static final ConsumerFlags NONE = new ConsumerFlags(false, false);

  /** Returns the flags that are set here or in {@code other}. */
  public ConsumerFlags mergeWith(ConsumerFlags other) {
    return new ConsumerFlags(
        includesInternalLogs || other.includesInternalLogs,
        isExemptFromCap || other.isExemptFromCap);
  }

  public boolean containsAll(ConsumerFlags other) {
    return mergeWith(other).equals(this);
  }
}
