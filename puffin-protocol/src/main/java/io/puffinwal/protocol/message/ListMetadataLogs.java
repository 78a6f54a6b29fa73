package io.puffinwal.protocol.message;

/**
 * Asks for a {@link ReplicaPage} of the partition's metadata logs whose names start with {@code
 * prefix} and that the sender may read.
 *
 * @param afterName the last name of the previous page, or empty
 * @param requiresAllLogs whether the node refuses a sender that may not read the whole prefix
 */
public record ListMetadataLogs(
    @Field(1) int partition,
    @Field(2) String prefix,
    @Field(3) String afterName,
    @Field(4) boolean requiresAllLogs)
    implements Message {}
