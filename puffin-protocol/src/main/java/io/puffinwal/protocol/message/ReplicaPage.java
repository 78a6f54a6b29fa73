package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * Durable replica states of one partition, in the order of their ids.
 *
 * @param tombstoneGeneration the sender's, which a peer adopts before it uses the states (R15)
 * @param damagedTailIds those of {@code replicas} that lack a record above their commit position
 */
public record ReplicaPage(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) long generation,
    @Field(4) long tombstoneGeneration,
    @Field(5) List<ReplicaSummary> replicas,
    @Field(6) List<QuorumLogId> damagedTailIds,
    @Field(7) boolean hasMore)
    implements Message {
  /** Returns false for a page that no correct node sends for {@code partition}. */
  public boolean isValidFor(int partition) {
    return !(hasMore && replicas.isEmpty())
        && replicas.stream().allMatch(replica -> replica.id().partition() == partition);
  }
}
