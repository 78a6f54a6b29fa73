package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import org.jspecify.annotations.Nullable;

/**
 * Asks a voter for a {@link SegmentUsagePage} of the partition's segments whose log names start
 * with {@code prefix} and that the sender may read.
 *
 * @param afterId the {@code resumeAfterId} of the previous page, or null
 */
public record ListSegmentUsage(
    @Field(1) int partition, @Field(2) String prefix, @Field(3) @Nullable QuorumLogId afterId)
    implements Message {}
