package io.puffinwal.client;

/**
 * A reading of the time that dates records, which a majority of zones has confirmed.
 *
 * @param timeMillis the Unix time that a record appended at the reading would have had
 * @param maxErrorMillis a bound of its difference from the true time, if a majority of zones have
 *     correct clocks
 */
public record ClusterTime(long timeMillis, long maxErrorMillis) {
  /** Returns a Unix time that had not passed at the reading. */
  public long computeLatestMillis() {
    return timeMillis + maxErrorMillis;
  }
}
