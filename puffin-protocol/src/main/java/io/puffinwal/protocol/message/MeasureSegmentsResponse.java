package io.puffinwal.protocol.message;

/**
 * The total retained bytes of the segments of a {@link MeasureSegments}.
 *
 * @param isComplete false if the node lacks records, so that the total is a lower bound
 */
public record MeasureSegmentsResponse(@Field(1) long retainedBytes, @Field(2) boolean isComplete)
    implements Message {}
