package io.puffinwal.protocol.message;

/**
 * Asks for a {@link ReplicaPage} of the partition's metadata logs whose names start with {@code
 * prefix} and that the sender may read.
 *
 * @param afterName the last name of the previous page, or empty
 * @param requiresAllLogs whether the node refuses a sender that may not read the whole prefix
 * @param hasOnlyPositions whether each state has only its position, and the logs that do not exist
 *     or whose deletion is committed are omitted. Set from feature level 6 on
 */
public record ListMetadataLogs(
    @Field(1) int partition,
    @Field(2) String prefix,
    @Field(3) String afterName,
    @Field(4) boolean requiresAllLogs,
    @Field(80) boolean hasOnlyPositions)
    implements Message {
  public ListMetadataLogs(int partition, String prefix, String afterName, boolean requiresAllLogs) {
    this(partition, prefix, afterName, requiresAllLogs, false);
  }

  /** Returns the request for the page after {@code lastName}. */
  public ListMetadataLogs continueAfter(String lastName) {
    return new ListMetadataLogs(partition, prefix, lastName, requiresAllLogs, hasOnlyPositions);
  }
}
