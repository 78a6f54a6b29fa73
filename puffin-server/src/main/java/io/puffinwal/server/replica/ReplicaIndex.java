package io.puffinwal.server.replica;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a replica by its id with two cache misses, the slot and the replica, where a {@link
 * HashMap} takes seven to reach the name's bytes. It is a hash table whose chains run through the
 * replicas.
 */
final class ReplicaIndex {
  /** The key of one replica, inline, and its link in the table. */
  static class Entry {
    private static final int INLINE_NAME_BYTES = 4 * Long.BYTES;

    private final QuorumLogId id;
    private final int hash;
    private final long epoch;
    private final int ordinal;
    private final int partitionIndex;
    private final long nameWord0;
    private final long nameWord1;
    private final long nameWord2;
    private final long nameWord3;

    private @Nullable Replica next;

    Entry(QuorumLogId id) {
      this.id = id;
      hash = id.hashCode();
      epoch = id.epoch();
      ordinal = id.ordinal();
      partitionIndex = id.partition();
      nameWord0 = id.name().getWord(0);
      nameWord1 = id.name().getWord(1);
      nameWord2 = id.name().getWord(2);
      nameWord3 = id.name().getWord(3);
    }

    public final QuorumLogId getId() {
      return id;
    }

    /** Orders like {@link QuorumLogId#compareTo}, without its three cache misses per key. */
    static int compareIds(Entry left, Entry right) {
      int order = compareWords(left.nameWord0, right.nameWord0);
      order = order != 0 ? order : compareWords(left.nameWord1, right.nameWord1);
      order = order != 0 ? order : compareWords(left.nameWord2, right.nameWord2);
      order = order != 0 ? order : compareWords(left.nameWord3, right.nameWord3);
      return order != 0 ? order : left.id.compareTo(right.id);
    }

    private static int compareWords(long left, long right) {
      return Long.compareUnsigned(Long.reverseBytes(left), Long.reverseBytes(right));
    }

    /** A name has no zero byte, so one that ends within the inline words is determined by them. */
    private boolean hasId(QuorumLogId other, int otherHash) {
      LogName name = other.name();
      return hash == otherHash
          && epoch == other.epoch()
          && ordinal == other.ordinal()
          && partitionIndex == other.partition()
          && nameWord0 == name.getWord(0)
          && nameWord1 == name.getWord(1)
          && nameWord2 == name.getWord(2)
          && nameWord3 == name.getWord(3)
          && (name.getLength() < INLINE_NAME_BYTES || name.equals(id.name()));
    }
  }

  /** Growing one of many small tables keeps each pause short. */
  private static final int TABLE_COUNT = 256;

  private final @Nullable Replica[][] tables = new Replica[TABLE_COUNT][2];
  private final int[] entryCounts = new int[TABLE_COUNT];
  private int size;

  int getSize() {
    return size;
  }

  @Nullable Replica find(QuorumLogId id) {
    int hash = id.hashCode();
    @Nullable Replica[] table = tables[getTableIndex(hash)];
    Replica replica = table[hash & (table.length - 1)];
    while (replica != null && !asEntry(replica).hasId(id, hash)) {
      replica = asEntry(replica).next;
    }
    return replica;
  }

  /** Adds a replica whose id is not in the index. */
  void add(Replica replica) {
    size++;
    int tableIndex = getTableIndex(asEntry(replica).hash);
    if (++entryCounts[tableIndex] > tables[tableIndex].length / 2) {
      tables[tableIndex] = grow(tables[tableIndex]);
    }
    link(tables[tableIndex], replica);
  }

  /** Removes a replica that is in the index. */
  void remove(Replica replica) {
    size--;
    int hash = asEntry(replica).hash;
    @Nullable Replica[] table = tables[getTableIndex(hash)];
    entryCounts[getTableIndex(hash)]--;
    Replica chain = table[hash & (table.length - 1)];
    table[hash & (table.length - 1)] = null;
    relinkChain(chain, table, replica);
  }

  private static @Nullable Replica[] grow(@Nullable Replica[] table) {
    @Nullable Replica[] larger = new Replica[2 * table.length];
    for (Replica chain : table) {
      relinkChain(chain, larger, null);
    }
    return larger;
  }

  private static void relinkChain(
      @Nullable Replica chain, @Nullable Replica[] table, @Nullable Replica omitted) {
    Replica replica = chain;
    while (replica != null) {
      Replica next = asEntry(replica).next;
      if (!replica.equals(omitted)) {
        link(table, replica);
      }
      replica = next;
    }
  }

  private static void link(@Nullable Replica[] table, Replica replica) {
    int slot = asEntry(replica).hash & (table.length - 1);
    asEntry(replica).next = table[slot];
    table[slot] = replica;
  }

  private static int getTableIndex(int hash) {
    return hash >>> 24;
  }

  private static Entry asEntry(Replica replica) {
    return replica;
  }
}
