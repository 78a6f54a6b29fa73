package io.puffinwal.protocol.message;

/**
 * Subscribes to the names of the logs under {@code prefix} whose metadata log changes in {@code
 * partition}. The voter answers with a {@link ChangedLogs} at once, and then after changes.
 */
public record WatchLogs(@Field(1) int partition, @Field(2) String prefix) implements Message {}
