package io.puffinwal.gateway;

/**
 * The current use of each of the {@link GatewayLimits}.
 *
 * @param evictionCount how often a call has had to release memory, since the gateway's start
 */
public record GatewayMetrics(
    int connectionCount,
    int streamCount,
    int readCount,
    int consumerCount,
    int writerCount,
    long memoryBytes,
    long evictionCount) {}
