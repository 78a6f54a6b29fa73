package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import java.util.List;

/**
 * R18: asks a last voter for a {@link ReplicaPage} of all its quorum logs and tombstones in the
 * partition. It answers once it has reached {@code generation}.
 *
 * @param stateVersion a version of the cluster state in which the joiner has seen {@code
 *     generation}
 * @param stateWriterId the writer of that version; a node of another history answers NOT_VOTER
 *     (R23)
 * @param memberId the member that the joiner expects; any other answers NOT_VOTER
 * @param memberState the state that the joiner expects; a member in any other answers NOT_VOTER
 * @param after the last id of the previous page, or empty for the first page
 */
public record JoinRead(
    @Field(1) int partition,
    @Field(2) long generation,
    @Field(3) long stateVersion,
    @Field(value = 4, isFixed = true) long stateWriterId,
    @Field(5) long memberId,
    @Field(6) Member.State memberState,
    @Field(7) List<QuorumLogId> after)
    implements Message {}
