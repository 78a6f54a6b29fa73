package io.puffinwal.storage.engine;

import io.puffinwal.storage.LiveLogs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Allocates {@link LiveRow}s. Row 0 belongs to {@link LiveLogs#NO_HANDLE} and is never open. */
final class LiveRowTable {
  private static final int PAGE_SHIFT = 9;
  private static final int PAGE_ROW_COUNT = 1 << PAGE_SHIFT;

  private final IntArrayList freeRows = new IntArrayList();
  private long[][] pages = new long[1][];

  /** Not a list, whose cast would wait for a cache miss on each log in turn. */
  private @Nullable IndexedLog[] logsByRow = new IndexedLog[PAGE_ROW_COUNT];

  private int rowCount;

  LiveRowTable() {
    addRow();
  }

  long[] getPage(long handle) {
    return pages[(int) handle >>> PAGE_SHIFT];
  }

  static int getBase(long handle) {
    return ((int) handle & (PAGE_ROW_COUNT - 1)) * LiveRow.WORD_COUNT;
  }

  @Nullable IndexedLog findLog(long handle) {
    boolean isCurrent = getPage(handle)[getBase(handle) + LiveRow.HANDLE] == handle;
    return isCurrent ? logsByRow[(int) handle] : null;
  }

  /** Gives {@code log} a row unless it has one. */
  long getHandle(IndexedLog log) {
    if (log.getLiveHandle() == LiveLogs.NO_HANDLE) {
      int row = freeRows.isEmpty() ? addRow() : freeRows.popInt();
      logsByRow[row] = log;
      log.attachLiveRow(getPage(row), getBase(row));
    }
    return log.getLiveHandle();
  }

  /** Frees the row of {@code log}, if any, and invalidates its handle. */
  void releaseRow(IndexedLog log) {
    long handle = log.getLiveHandle();
    if (handle != LiveLogs.NO_HANDLE) {
      log.detachLiveRow();
      clearRow(handle + (1L << Integer.SIZE));
      logsByRow[(int) handle] = null;
      freeRows.add((int) handle);
    }
  }

  private int addRow() {
    int row = rowCount++;
    if (getBase(row) == 0) {
      if (row >>> PAGE_SHIFT == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pages.length);
        logsByRow = Arrays.copyOf(logsByRow, 2 * logsByRow.length);
      }
      pages[row >>> PAGE_SHIFT] = new long[PAGE_ROW_COUNT * LiveRow.WORD_COUNT];
    }
    clearRow(row);
    return row;
  }

  private void clearRow(long newHandle) {
    long[] page = getPage(newHandle);
    int base = getBase(newHandle);
    Arrays.fill(page, base, base + LiveRow.WORD_COUNT, 0);
    page[base + LiveRow.HANDLE] = newHandle;
    page[base + LiveRow.LIVE_END] = LiveRow.NOT_LIVE;
  }
}
