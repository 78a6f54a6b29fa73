package io.puffinwal.protocol.message;

import java.util.List;

/**
 * An operator's statement that the disks of {@code trustedNodeIds} hold everything that they have
 * acknowledged, so that joins need not wait for {@code missingNodeIds} (R21). Idempotent. Answered
 * by a {@link ClusterStateResponse} that includes the change, or by a {@link Failure}.
 *
 * @param unreadableSources running nodes that count as missing in one partition
 * @param revokesLoss whether the statement also covers members that are marked lost
 * @param previewVersion the cluster state that the operator saw. The statement does not cover a
 *     node that has started since
 */
public record TrustDisks(
    @Field(1) List<String> trustedNodeIds,
    @Field(2) List<String> missingNodeIds,
    @Field(3) List<UnreadableSource> unreadableSources,
    @Field(4) boolean revokesLoss,
    @Field(5) long previewVersion)
    implements Message {
  /** Creates a statement about the nodes' present processes. */
  public TrustDisks(
      List<String> trustedNodeIds,
      List<String> missingNodeIds,
      List<UnreadableSource> unreadableSources,
      boolean revokesLoss) {
    this(trustedNodeIds, missingNodeIds, unreadableSources, revokesLoss, Long.MAX_VALUE);
  }

  /** One of a node's {@link NodeCheck#unreadablePartitions}. */
  public record UnreadableSource(@Field(1) String nodeId, @Field(2) int partition) {}
}
