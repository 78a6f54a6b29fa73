package io.puffinwal.protocol.message;

/**
 * A voter's answer to {@link StoreCursors}.
 *
 * @param result NOT_STORED if the voter does not know the consumer or one of the logs
 * @param stateVersion the version of the cluster state on the voter's disk
 */
public record StoreCursorsResponse(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) long generation,
    @Field(4) long stateVersion)
    implements Message {}
