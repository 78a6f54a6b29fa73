package io.puffinwal.server.quota;

/**
 * A snapshot of one quota on one node. The totals run from the quota's first configuration.
 *
 * @param usedRatio the greater of the retained bytes and the logs, as a fraction of its limit
 * @param refusalCount the refused appends and opens
 */
public record QuotaUsage(
    long retainedBytes, long logCount, double usedRatio, long appendedBytes, long refusalCount) {}
