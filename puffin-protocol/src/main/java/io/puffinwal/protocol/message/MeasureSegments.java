package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/** Asks a voter for the retained bytes of segments. Answered by {@link MeasureSegmentsResponse}. */
public record MeasureSegments(@Field(1) List<Target> targets) implements Message {
  /** A segment that is known to have at least {@code minEndIndex} records. */
  public record Target(@Field(1) QuorumLogId id, @Field(2) long minEndIndex) {}
}
