package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.ExtentList;

/**
 * The layout of everything that an append changes, as the words {@code page[base + FIELD]}. Rows
 * are dense, so the live path has one cache and TLB miss per entry; see journal/append-frames.md.
 *
 * <p>Invariant: while {@link #LIVE_END} is not negative, the row has the log's current position end
 * and commit end, and its pending chunks directly follow each other and end at that position.
 * {@link IndexedLog} takes them over before any other access.
 */
final class LiveRow {
  static final long NOT_LIVE = -1;
  static final long NO_TIMESTAMPS = -1;

  static final int STABLE_ID_HASH = 0;

  /** The row's reuse count, and in the low half its number. */
  static final int HANDLE = 1;

  /** The position's end while the log is open, and otherwise {@link #NOT_LIVE}. */
  static final int LIVE_END = 2;

  static final int COMMIT_END = 3;
  static final int LOG_NUMBER = 4;

  /** The chunks since the last check for a fold. At least {@link #PENDING_COUNT}. */
  static final int UNCHECKED_COUNT = 5;

  /** The chunks that are not in the log's index root yet. */
  static final int PENDING_COUNT = 6;

  static final int IS_OBSERVED = 7;

  /** The greatest timestamp (R28), or {@link #NO_TIMESTAMPS}. */
  static final int MAX_TIMESTAMP = 8;

  /** Two words per pending chunk: {@code offset:64 | recordCount:32 length:32}. */
  private static final int CHUNKS = 9;

  static final int MAX_PENDING_COUNT = 8;
  static final int WORD_COUNT = CHUNKS + 2 * MAX_PENDING_COUNT;

  private LiveRow() {}

  /** Returns the number of newly committed records. */
  static long advanceCommit(long[] page, int base, long commitEnd) {
    long addedCount =
        Math.max(0, Math.min(commitEnd, page[base + LIVE_END]) - page[base + COMMIT_END]);
    page[base + COMMIT_END] += addedCount;
    return addedCount;
  }

  /** Appends a chunk at the position. The row must have space for it. */
  static void addChunk(long[] page, int base, int recordCount, long offset, int length) {
    int chunk = base + CHUNKS + 2 * (int) page[base + PENDING_COUNT]++;
    page[chunk] = offset;
    page[chunk + 1] = (long) recordCount << 32 | length;
    page[base + LIVE_END] += recordCount;
  }

  /**
   * Copies the pending chunks, at least one, to {@code root}. Returns the end offset of the last.
   */
  static long copyChunks(long[] page, int base, ExtentList root) {
    int end = base + CHUNKS + 2 * (int) page[base + PENDING_COUNT];
    long index = page[base + LIVE_END];
    for (int chunk = base + CHUNKS; chunk < end; chunk += 2) {
      index -= page[chunk + 1] >>> 32;
    }
    for (int chunk = base + CHUNKS; chunk < end; chunk += 2) {
      int recordCount = (int) (page[chunk + 1] >>> 32);
      root.appendJournalChunk(index, recordCount, page[chunk], (int) page[chunk + 1]);
      index += recordCount;
    }
    return page[end - 2] + (int) page[end - 1];
  }
}
