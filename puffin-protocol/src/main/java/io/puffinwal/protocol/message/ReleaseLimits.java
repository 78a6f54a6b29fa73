package io.puffinwal.protocol.message;

import java.util.List;

/** The answer to {@link GetReleaseLimits}, with one limit for each of its segments. */
public record ReleaseLimits(@Field(1) List<Limit> limits) implements Message {
  /** Every consumer of the segment's log has committed the records below {@code index}. */
  public record Limit(@Field(1) long index) {}
}
