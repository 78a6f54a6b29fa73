package io.puffinwal.server.metadata;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stored state with its {@link StoredClusterState#encodeValue}. Encoding and decoding take
 * milliseconds, so a serving node creates these in control tasks. Immutable.
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record EncodedState(StoredClusterState stored, byte[] value) {
  EncodedState(StoredClusterState stored) {
    this(stored, stored.encodeValue());
  }

  /** Encodes {@code next}, which then shares its unchanged memberships with this state. */
  EncodedState encodeNext(StoredClusterState next) {
    return new EncodedState(next.withState(next.state().shareUnchangedMemberships(stored.state())));
  }

  /** Decodes {@code next}, which must exist. Nearly every read yields this state again. */
  EncodedState decodeNext(MetadataStore.VersionedValue next) {
    return Arrays.equals(value, next.value())
        ? new EncodedState(stored.withKeyVersion(next.version()), value)
        : encodeNext(StoredClusterState.decode(next));
  }

  /** See {@link StoredStateDelta#applyTo}. */
  @Nullable EncodedState applyDelta(StoredStateDelta delta) {
    StoredClusterState next = delta.applyTo(stored);
    return next == null ? null : encodeNext(next);
  }
}
