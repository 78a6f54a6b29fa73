package io.puffinwal.protocol.message;

import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A node's own copy of the metadata store's content.
 *
 * @param refusesStore true if the node refused the content of the metadata store at its last read
 * @param incarnation the last incarnation that began on the data directory; 0 if none
 * @param storedState the latest cluster state that the node has accepted, encoded as in the
 *     metadata store; empty if it has none
 * @param promisedVersion the version of the last {@link PrepareRebuild} that the node has accepted;
 *     0 if its state includes such a rebuild
 * @param followsStore true if {@link GetNodeMetadata#verifiesStore} was set, and the node has then
 *     read its own state from its metadata store
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified; equals compares its content.
public record NodeMetadata(
    @Field(1) UUID clusterId,
    @Field(2) String nodeId,
    @Field(3) Status status,
    @Field(4) boolean refusesStore,
    @Field(5) long incarnation,
    @Field(6) byte[] storedState,
    @Field(7) long promisedVersion,
    @Field(8) boolean followsStore)
    implements Message {
  /** The progress of the node's start. */
  public enum Status {
    /** The data directory is new, or damage has destroyed its copy. */
    EMPTY,
    STARTING,
    SERVING
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeMetadata metadata
        && clusterId.equals(metadata.clusterId)
        && nodeId.equals(metadata.nodeId)
        && status == metadata.status
        && refusesStore == metadata.refusesStore
        && incarnation == metadata.incarnation
        && promisedVersion == metadata.promisedVersion
        && followsStore == metadata.followsStore
        && Arrays.equals(storedState, metadata.storedState);
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        clusterId,
        nodeId,
        status,
        refusesStore,
        incarnation,
        Arrays.hashCode(storedState),
        promisedVersion,
        followsStore);
  }

  @Override
  public String toString() {
    return "NodeMetadata[clusterId=%s, nodeId=%s, status=%s, refusesStore=%s, incarnation=%d, storedStateBytes=%d, promisedVersion=%d, followsStore=%s]"
        .formatted(
            clusterId,
            nodeId,
            status,
            refusesStore,
            incarnation,
            storedState.length,
            promisedVersion,
            followsStore);
  }
}
