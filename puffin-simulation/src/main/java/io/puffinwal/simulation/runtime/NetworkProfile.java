package io.puffinwal.simulation.runtime;

/**
 * The latencies and random faults of a network. Probabilities apply to each frame.
 *
 * @param zoneLatencyNanos the minimum one-way latency between zones
 * @param jitterNanos the maximum that is added to every latency
 * @param socketBufferBytes unread bytes beyond this count as queued at the sender
 * @param stallProbability a stall delays a frame and all later ones of its connection
 * @param reorderProbability a reordered frame is delayed while later ones pass it
 * @param maxDelayNanos the longest delay of a stalled, reordered or duplicated frame
 */
public record NetworkProfile(
    long zoneLatencyNanos,
    long jitterNanos,
    int socketBufferBytes,
    double stallProbability,
    double lossProbability,
    double duplicationProbability,
    double reorderProbability,
    double resetProbability,
    long maxDelayNanos) {

  /** Zones 2 ms apart, without faults. */
  public static final NetworkProfile RELIABLE =
      new NetworkProfile(1_000_000, 100_000, 1 << 20, 0, 0, 0, 0, 0, 0);

  public NetworkProfile withoutFaults() {
    return new NetworkProfile(zoneLatencyNanos, jitterNanos, socketBufferBytes, 0, 0, 0, 0, 0, 0);
  }
}
