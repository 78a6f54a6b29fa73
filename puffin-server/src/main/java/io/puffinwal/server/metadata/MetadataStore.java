package io.puffinwal.server.metadata;

import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
  @SuppressWarnings("ArrayRecordComponent") // Never modified; equals compares its content.
  record VersionedValue(byte[] value, int version) {
    public static final VersionedValue ABSENT = new VersionedValue(new byte[0], ABSENT_VERSION);

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof VersionedValue that
          && version == that.version
          && Arrays.equals(value, that.value);
    }

    @Override
    public int hashCode() {
      return 31 * version + Arrays.hashCode(value);
    }
  }

  /** The outcome of a compare-and-set. */
  enum WriteResult {
    /** Applied; the key's version is now {@code expected.version() + 1}. */
    SUCCESS,
    /** Not applied, because the version or the value differs. */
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

  /**
   * Like {@link #listUnavailableServers}, but a frequent poller first verifies that the servers
   * still serve. Unlike other callbacks, this one may run during the call.
   */
  default void findUnavailableServers(Consumer<List<String>> callback) {
    callback.accept(listUnavailableServers());
  }

  /** Only a frequent poller keeps {@link #listUnavailableServers} current within seconds. */
  default void setFrequentPolling(boolean isFrequent) {}

  /** Reads a value at least as recent as this call, or yields null if the store is unreachable. */
  void read(String key, Consumer<@Nullable VersionedValue> callback);

  /**
   * Sets {@code key} if both its version and its value equal {@code expected}. The version alone
   * does not identify a value, because a restored or erased store assigns versions again.
   */
  default void compareAndSet(
      String key, VersionedValue expected, byte[] value, Consumer<WriteResult> callback) {
    compareAndSet(key, expected, value, Map.of(), callback);
  }

  /**
   * Also sets the keys of {@code otherValueByKey}, whatever their versions, atomically with {@code
   * key}. An absent one may be created with an empty value even if the write fails.
   */
  void compareAndSet(
      String key,
      VersionedValue expected,
      byte[] value,
      Map<String, byte[]> otherValueByKey,
      Consumer<WriteResult> callback);

  /**
   * Passes new values of {@code key} to {@code listener}. It may skip values, and may deliver an
   * older one after a reconnect or a restore, but delivers the latest one whenever the store is
   * reachable.
   */
  void watch(String key, Consumer<VersionedValue> listener);
}
