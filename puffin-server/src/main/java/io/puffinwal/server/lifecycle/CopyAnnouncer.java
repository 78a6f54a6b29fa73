package io.puffinwal.server.lifecycle;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.server.metadata.MetadataStore;
import org.jspecify.annotations.Nullable;

/**
 * R23: records in the metadata store which address holds the latest state that the store has lost.
 * A rebuild thus finds a node that no other node's copy names. Not thread-safe.
 */
final class CopyAnnouncer {
  static final String KEY = "latest-copy";

  /** The value of {@link #KEY}. */
  record Announcement(long version, String address) {
    /** Returns null if the key is absent. */
    static @Nullable Announcement decode(MetadataStore.VersionedValue value) {
      return value.version() == MetadataStore.ABSENT_VERSION
          ? null
          : Wire.decode(
              Unpooled.wrappedBuffer(value.value()),
              in -> new Announcement(Wire.readVarLong(in), Wire.readString(in)));
    }

    byte[] encode() {
      return Wire.encode(
          out -> {
            Wire.writeVarLong(out, version);
            Wire.writeString(out, address);
          });
    }
  }

  private final MetadataStore metadataStore;
  private final String address;
  private boolean isAnnouncing;

  CopyAnnouncer(MetadataStore metadataStore, String address) {
    this.metadataStore = metadataStore;
    this.address = address;
  }

  /**
   * Makes one attempt, unless one is in progress. Called repeatedly while the store lacks the copy.
   */
  void announceCopy(long version) {
    if (isAnnouncing) {
      return;
    }
    isAnnouncing = true;
    metadataStore.read(
        KEY,
        value -> {
          Announcement stored = value == null ? null : Announcement.decode(value);
          if (value == null || (stored != null && stored.version() >= version)) {
            isAnnouncing = false;
          } else {
            metadataStore.compareAndSet(
                KEY, value, new Announcement(version, address).encode(), _ -> isAnnouncing = false);
          }
        });
  }
}
