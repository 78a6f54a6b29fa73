package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * R19: a former member asks a voter whether it has yet to copy any of the records that the former
 * member stores. Answered by {@link CheckRangesResponse} once the voter's records are durable.
 */
public record CheckRanges(@Field(1) int partition, @Field(2) List<Range> ranges)
    implements Message {
  /** The records [startIndex, endIndex) of one segment. */
  public record Range(
      @Field(1) QuorumLogId id, @Field(2) long startIndex, @Field(3) long endIndex) {}
}
