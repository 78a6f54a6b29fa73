package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * R30: turns consecutive ranges of records, which nodes may end anywhere, into pages that end with
 * a whole batch. It holds less than one batch. Not thread-safe.
 */
public final class BatchAssembler {
  private List<LogRecord> heldRecords = List.of();

  /** Returns the prefix of {@code records} up to the last one that ends a batch. */
  public static List<LogRecord> selectWholeBatches(List<LogRecord> records) {
    int count = records.size();
    while (count > 0 && !records.get(count - 1).endsBatch()) {
      count--;
    }
    return count == records.size() ? records : records.subList(0, count);
  }

  /** Returns the records of each batch that ends in {@code records}. */
  public static List<List<LogRecord>> splitBatches(List<LogRecord> records) {
    List<List<LogRecord>> batches = new ArrayList<>();
    for (int start = 0, end = 1; end <= records.size(); end++) {
      if (records.get(end - 1).endsBatch()) {
        batches.add(records.subList(start, end));
        start = end;
      }
    }
    return batches;
  }

  /** Adds the next {@code records}, and returns the page that they complete, which may be empty. */
  public List<LogRecord> addRecords(List<LogRecord> records) {
    int wholeCount = selectWholeBatches(records).size();
    if (heldRecords.isEmpty() && wholeCount == records.size()) {
      return records;
    }
    List<LogRecord> page = heldRecords.isEmpty() ? new ArrayList<>() : heldRecords;
    if (wholeCount == 0) {
      page.addAll(records);
      heldRecords = page;
      return List.of();
    }
    page.addAll(records.subList(0, wholeCount));
    heldRecords = new ArrayList<>(records.subList(wholeCount, records.size()));
    return Collections.unmodifiableList(page);
  }

  public int getHeldCount() {
    return heldRecords.size();
  }

  int computeHeldBytes() {
    int byteCount = 0;
    for (LogRecord record : heldRecords) {
      byteCount += RecordBatch.RECORD_HEADER_BYTES + record.payload().length;
    }
    return byteCount;
  }

  void dropHeldRecords() {
    heldRecords = List.of();
  }

  /** Returns the sequence after the batch whose first records it holds, or 0 if it holds none. */
  long getBatchEnd() {
    if (heldRecords.isEmpty()) {
      return 0;
    }
    LogRecord last = heldRecords.get(heldRecords.size() - 1);
    return last.sequence() - last.batchIndex() + last.batchSize();
  }
}
