package io.puffinwal.server.metadata;

import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable store of versioned values. Used on the node's event loop. Each callback runs there
 * exactly once, never during the call, and within a bounded time.
 */
public interface MetadataStore {
  /** The version of a key that does not exist. */
  int ABSENT_VERSION = -1;

  /** A value and its version; empty and {@link #ABSENT_VERSION} if the key does not exist. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record VersionedValue(byte[] value, int version) {}

  /** The outcome of a compare-and-set. */
  enum WriteResult {
    /** Applied; the key's version is now {@code expectedVersion + 1}. */
    SUCCESS,
    /** Not applied, because the version differs. */
    CONFLICT,
    /** It may have been applied, or may still be. */
    UNKNOWN
  }

  /** Returns the delays between the attempts of an operation that fails or conflicts. */
  static Backoff createBackoff() {
    return new Backoff(Duration.ofMillis(4), Duration.ofMillis(250));
  }

  /** Returns false while this process has no session with a quorum of the store's servers. */
  default boolean isConnected() {
    return true;
  }

  /** Returns the {@code host:port} of each of the store's servers that is not known to serve. */
  default List<String> listUnavailableServers() {
    return List.of();
  }

  /** Reads a value at least as recent as this call, or yields null if the store is unreachable. */
  void read(String key, Consumer<@Nullable VersionedValue> callback);

  void compareAndSet(String key, int expectedVersion, byte[] value, Consumer<WriteResult> callback);

  /**
   * Like {@link #compareAndSet}, and sets {@code secondKey}, whatever its version, atomically with
   * it. An absent {@code secondKey} may be created with an empty value even if the write fails.
   */
  void compareAndSetBoth(
      String key,
      int expectedVersion,
      byte[] value,
      String secondKey,
      byte[] secondValue,
      Consumer<WriteResult> callback);

  /**
   * Passes new values of {@code key} to {@code listener}. It may skip values, and may deliver an
   * older one after a reconnect or a restore, but delivers the latest one whenever the store is
   * reachable.
   */
  void watch(String key, Consumer<VersionedValue> listener);
}
