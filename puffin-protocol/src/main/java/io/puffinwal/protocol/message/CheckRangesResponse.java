package io.puffinwal.protocol.message;

import java.util.List;

/**
 * Answers {@link CheckRanges}.
 *
 * @param isPartitionComplete whether the voter holds every retained record of the partition
 * @param areRangesComplete whether it holds every retained record of the listed ranges
 * @param trimmedRanges for each listed range whose start it has trimmed, the range from there to
 *     its trim index, or to {@code Long.MAX_VALUE} in a deleted segment
 */
public record CheckRangesResponse(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) boolean isPartitionComplete,
    @Field(4) boolean areRangesComplete,
    @Field(5) List<CheckRanges.Range> trimmedRanges)
    implements Message {}
