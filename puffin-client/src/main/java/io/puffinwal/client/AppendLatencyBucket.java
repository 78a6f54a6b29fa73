package io.puffinwal.client;

import java.util.Map;

/**
 * The committed appends in one latency range since the client was built, and where their time went.
 * Appends that go straight into a frame share the start time of that frame's first one.
 *
 * @param maxLatencyMicros the inclusive upper bound; {@code Long.MAX_VALUE} for the last bucket
 * @param appendCount the appends above the previous bucket's bound, up to this one's
 * @param totalMicrosByStage the sum over those appends, for every stage
 */
public record AppendLatencyBucket(
    long maxLatencyMicros, long appendCount, Map<AppendStage, Long> totalMicrosByStage) {}
