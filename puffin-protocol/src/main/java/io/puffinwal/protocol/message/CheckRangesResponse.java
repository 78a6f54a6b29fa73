package io.puffinwal.protocol.message;

/**
 * Answers {@link CheckRanges}.
 *
 * @param isPartitionComplete whether the voter holds every retained record of the partition
 * @param areRangesComplete whether it holds every retained record of the listed ranges
 */
public record CheckRangesResponse(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) boolean isPartitionComplete,
    @Field(4) boolean areRangesComplete)
    implements Message {}
