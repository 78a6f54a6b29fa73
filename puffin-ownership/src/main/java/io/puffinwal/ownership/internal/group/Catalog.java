package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The sorted keys of the items that one member lists. Members compare digests, so a catalog is sent
 * only if the coordinator's differs. Immutable.
 */
final class Catalog {
  static final long TAG = 2;

  private final long[] keys;
  private final long digest;

  Catalog(long[] sortedKeys) {
    keys = sortedKeys;
    digest = ItemKeys.computeHash(encodeMessage().body());
  }

  static Catalog decodeMessage(Message message) {
    long[] keys = new long[message.body().length / Long.BYTES];
    ByteBuffer.wrap(message.body()).asLongBuffer().get(keys);
    return new Catalog(keys);
  }

  Message encodeMessage() {
    ByteBuffer body = ByteBuffer.allocate(keys.length * Long.BYTES);
    body.asLongBuffer().put(keys);
    return new Message(TAG, body.array());
  }

  long getDigest() {
    return digest;
  }

  long getKey(int index) {
    return keys[index];
  }

  boolean containsKey(long itemKey) {
    return Arrays.binarySearch(keys, itemKey) >= 0;
  }

  /** Returns the index of the first item that the unit can contain. */
  int findStartIndex(long unitKey) {
    return findLowerBound(ItemKeys.isSlot(unitKey) ? ItemKeys.getFirstKey(unitKey) : unitKey);
  }

  /** Returns the index after the last item that the unit can contain. */
  int findEndIndex(long unitKey) {
    return findLowerBound(
        ItemKeys.isSlot(unitKey) ? ItemKeys.getFirstKey(unitKey + 1) : unitKey + 1);
  }

  private int findLowerBound(long key) {
    int index = Arrays.binarySearch(keys, key);
    return index >= 0 ? index : -index - 1;
  }
}
