package io.puffinwal.protocol.message;

import java.util.List;

/**
 * R18, R21: asks the controller to write the sender's finished joins and parts of barriers to the
 * cluster state, together with other changes. Answered by a {@link StateNotice} once they are
 * queued.
 *
 * @param baseVersion with {@code baseWriterId}, a state of the sender that has all the generations
 */
public record RecordJoins(
    @Field(1) String nodeId,
    @Field(2) long baseVersion,
    @Field(value = 3, isFixed = true) long baseWriterId,
    @Field(4) List<Join> joins)
    implements Message {
  /**
   * The sender has durably merged sufficient sources of {@code partition} at {@code generation}.
   */
  public record Join(@Field(1) int partition, @Field(2) long generation) {}
}
