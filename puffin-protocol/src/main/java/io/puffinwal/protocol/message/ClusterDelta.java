package io.puffinwal.protocol.message;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns any cluster state of one history, from {@code baseVersion} on, into the state of {@code
 * version}. All those states have the same node ids.
 *
 * @param checksum the {@link ClusterStateCodec#computeChecksum} of the resulting state
 * @param changes in the format of {@link ClusterStateCodec#encodeChanges}
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified; equals compares its content.
public record ClusterDelta(
    @Field(1) long baseVersion,
    @Field(2) long version,
    @Field(value = 3, isFixed = true) int checksum,
    @Field(4) byte[] changes)
    implements Message {

  /**
   * Returns the state of {@code version}, or {@code state} if that is at least as recent. Returns
   * null if {@code state} belongs to another history, whose versions a restored metadata store has
   * assigned again.
   */
  public @Nullable ClusterState applyTo(ClusterState state) {
    if (state.version() >= version) {
      return state;
    }
    if (state.version() < baseVersion) {
      throw new IllegalArgumentException(
          "Cluster state precedes the delta: stateVersion=%d baseVersion=%d"
              .formatted(state.version(), baseVersion));
    }
    try {
      ClusterState result =
          Wire.decode(
              Unpooled.wrappedBuffer(changes),
              in -> ClusterStateCodec.applyChanges(state, version, in));
      return ClusterStateCodec.computeChecksum(result) == checksum
          ? result.shareUnchangedMemberships(state)
          : null;
    } catch (MalformedDataException e) {
      // The changes name a node that the other history lacks.
      return null;
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ClusterDelta delta
        && baseVersion == delta.baseVersion
        && version == delta.version
        && checksum == delta.checksum
        && Arrays.equals(changes, delta.changes);
  }

  @Override
  public int hashCode() {
    return Objects.hash(baseVersion, version, checksum, Arrays.hashCode(changes));
  }

  @Override
  public String toString() {
    return "ClusterDelta[baseVersion=%d, version=%d, changeBytes=%d]"
        .formatted(baseVersion, version, changes.length);
  }
}
