package io.puffinwal.storage;

/**
 * The estimated cost of a read.
 *
 * @param responseBytes follows from mean record sizes, so the response may be larger; see {@link
 *     LogStore#readReservedRecords}
 * @param diskRequestCount 0 if all records are in memory
 */
public record ReadCost(int responseBytes, int diskRequestCount) {}
