package io.puffinwal.protocol.message;

import io.puffinwal.protocol.cluster.Release;

/**
 * R21: asks a running node to write the sender's start to the cluster state, together with other
 * changes. Answered by a {@link NodeMetadata} whose state has the new incarnation, only if the
 * metadata store has acknowledged the write of this very request.
 *
 * @param baseVersion with {@code baseWriterId}, the state that the sender has verified
 * @param isLost true if the sender's disk is damaged or behind its recorded mark (R20)
 */
public record RecordStart(
    @Field(1) String nodeId,
    @Field(2) long baseVersion,
    @Field(value = 3, isFixed = true) long baseWriterId,
    @Field(4) String address,
    @Field(5) Release release,
    @Field(6) boolean isLost,
    @Field(7) boolean isDiskEmpty)
    implements Message {}
