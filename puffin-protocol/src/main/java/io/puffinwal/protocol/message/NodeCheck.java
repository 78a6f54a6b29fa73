package io.puffinwal.protocol.message;

import java.util.List;

/**
 * What a health check needs from a node beyond its {@link NodeReport}.
 *
 * @param machineId equal for nodes that run on one kernel; empty if unknown
 * @param unavailableMetadataServers the metadata store's servers that do not serve this node
 * @param isVerifyingFiles true while the node does not know whether changed files are intact
 * @param unreadablePartitions the partitions with a vacancy in which read errors hide state that a
 *     join may need from this node: an uncommitted tail or a page of deleted logs
 * @param keptCopyPaths the copies of the data directory that the node has kept (R22)
 * @param failedLinks see {@link DeclareLoad#unreachableNodeIds}; one for each node
 * @param incompleteLogName a log that the caller may read and of which a voter lacks records, or
 *     empty
 * @param silentNodeIds the nodes that this node reaches neither directly nor through a forwarder,
 *     while a join of a partition without a quorum waits for one of them; otherwise empty
 */
public record NodeCheck(
    @Field(1) String machineId,
    @Field(2) boolean isMetadataStoreConnected,
    @Field(3) List<String> unavailableMetadataServers,
    @Field(4) SecurityFindings security,
    @Field(5) boolean isVerifyingFiles,
    @Field(6) List<Integer> unreadablePartitions,
    @Field(7) List<String> keptCopyPaths,
    @Field(10) List<ClientGroup> clients,
    @Field(11) List<FailedLink> failedLinks,
    @Field(75) String incompleteLogName,
    @Field(76) List<String> silentNodeIds)
    implements Message {

  /** A writer on {@code writerHost} has an open segment on a node that it cannot reach. */
  public record FailedLink(@Field(1) String nodeId, @Field(2) String writerHost) {}
}
