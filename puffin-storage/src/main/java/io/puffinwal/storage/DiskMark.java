package io.puffinwal.storage;

/**
 * R20: how far a data directory has been written. Marks are ordered by incarnation, then by offset,
 * so a copy of the directory from any earlier time has a smaller or equal mark.
 *
 * @param incarnation the node's last start; 0 for a directory that has only been formatted
 */
public record DiskMark(long incarnation, long offset) implements Comparable<DiskMark> {
  @Override
  public int compareTo(DiskMark other) {
    return incarnation != other.incarnation
        ? Long.compare(incarnation, other.incarnation)
        : Long.compare(offset, other.offset);
  }
}
