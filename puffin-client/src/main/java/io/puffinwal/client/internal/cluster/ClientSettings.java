package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.PlacementPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The validated values of a client builder, which documents them. An empty zone means none, and
 * {@code isZoneMissing} that the application has not chosen that.
 */
public record ClientSettings(
    List<String> endpoints,
    UUID clusterId,
    String zone,
    boolean isZoneMissing,
    Duration operationTimeout,
    Duration outcomeRetention,
    int maxEntryItemCount,
    Map<String, Long> firstSequences,
    Map<String, Long> lastSourceEpochs,
    Map<String, Long> sourceTokenOffsets,
    int maxInFlightAppendsPerLog,
    int maxPendingAppendsPerLog,
    long maxPendingBytes,
    int readAheadBytes,
    int totalReadAheadBytes,
    int minReadWindowBytes,
    PlacementPolicy placementPolicy,
    ForwardingSettings forwarding) {}
