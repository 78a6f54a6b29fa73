package io.puffinwal.server.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.server.metadata.MetadataStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * R23: records in the metadata store which address holds the latest state that the store has lost.
 * A rebuild thus finds a node that no other node's copy names. A node that refuses the store also
 * records its own address, which may have changed since any copy. Not thread-safe.
 */
final class CopyAnnouncer {
  static final String KEY = "latest-copy";

  /** The value of {@link #KEY}. */
  record Announcement(long version, String address) {
    /** Replaces an announcement that a rebuild has used, so that one of any version can follow. */
    static final Announcement NONE = new Announcement(0, "");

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
  private final String addressKey;
  private boolean isAnnouncing;
  private boolean isAnnouncingAddress;

  CopyAnnouncer(MetadataStore metadataStore, String nodeId, String address) {
    this.metadataStore = metadataStore;
    this.address = address;
    addressKey = getAddressKey(nodeId);
  }

  /** Returns the key whose value is the node's announced address, in UTF-8. */
  static String getAddressKey(String nodeId) {
    return "address-" + nodeId;
  }

  /** Makes one attempt, unless one is in progress. Called repeatedly during a refusal. */
  void announceAddress() {
    if (isAnnouncingAddress) {
      return;
    }
    isAnnouncingAddress = true;
    byte[] encodedAddress = address.getBytes(UTF_8);
    metadataStore.read(
        addressKey,
        value -> {
          if (value == null || Arrays.equals(value.value(), encodedAddress)) {
            isAnnouncingAddress = false;
          } else {
            metadataStore.compareAndSet(
                addressKey, value, encodedAddress, _ -> isAnnouncingAddress = false);
          }
        });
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
