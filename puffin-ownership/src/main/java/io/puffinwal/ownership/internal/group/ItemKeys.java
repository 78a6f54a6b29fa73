package io.puffinwal.ownership.internal.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The keys of the assignment table, which are part of its stored format.
 *
 * <p>A <i>unit</i> is what the coordinator assigns: a hash slot, whose key is its index, or a
 * single item, whose key is a negative hash of its name. An item belongs to its slot unless the
 * table has its own key. Slots bound the size of the table, whatever the number of items.
 * Thread-safe.
 */
public final class ItemKeys {
  private static final int SLOT_BITS = 14;
  private static final int SLOT_SHIFT = Long.SIZE - 1 - SLOT_BITS;
  static final int SLOT_COUNT = 1 << SLOT_BITS;

  private ItemKeys() {}

  public static long computeKey(String itemName) {
    return computeHash(itemName.getBytes(UTF_8)) | Long.MIN_VALUE;
  }

  /** Returns the first 8 bytes of the SHA-256 digest of {@code bytes}. */
  static long computeHash(byte[] bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform provides SHA-256", e);
    }
  }

  static boolean isSlot(long unitKey) {
    return unitKey >= 0;
  }

  /** Returns the slot of an item. It is monotonic, so sorted keys are grouped by slot. */
  static long getSlot(long itemKey) {
    return (itemKey & Long.MAX_VALUE) >>> SLOT_SHIFT;
  }

  /** Returns the lowest item key of {@code slot}, which may be {@link #SLOT_COUNT}. */
  static long getFirstKey(long slot) {
    return Long.MIN_VALUE + (slot << SLOT_SHIFT);
  }
}
