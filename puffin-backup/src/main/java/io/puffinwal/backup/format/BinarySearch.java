package io.puffinwal.backup.format;

/** A binary search whose comparisons may read objects. */
public final class BinarySearch {
  /** Is false for all indexes below some bound, and true for the others. */
  public interface Condition<E extends Exception> {
    boolean isMet(int index) throws E;
  }

  private BinarySearch() {}

  /** Returns the first index that meets {@code condition}, or {@code size}. */
  public static <E extends Exception> int findFirstIndex(int size, Condition<E> condition)
      throws E {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.isMet(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
