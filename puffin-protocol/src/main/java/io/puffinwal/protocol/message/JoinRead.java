package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * R18, R21: asks a node of the commit set for a {@link ReplicaPage} of all its quorum logs and
 * tombstones in the partition. It answers once it has reached {@code generation}, and with
 * NOT_VOTER if it has passed it. A node that is not an intact last voter lists nothing.
 *
 * @param stateVersion a version of the cluster state in which the joiner has seen {@code
 *     generation}
 * @param stateWriterId the writer of that version; a node of another history answers NOT_VOTER
 *     (R23)
 * @param after the last id of the previous page, or empty for the first page
 */
public record JoinRead(
    @Field(1) int partition,
    @Field(2) long generation,
    @Field(3) long stateVersion,
    @Field(value = 4, isFixed = true) long stateWriterId,
    @Field(5) List<QuorumLogId> after)
    implements Message {}
