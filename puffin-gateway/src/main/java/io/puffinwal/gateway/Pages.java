package io.puffinwal.gateway;

import com.google.protobuf.UnsafeByteOperations;
import io.puffinwal.gateway.v1.LogPage;
import io.puffinwal.gateway.v1.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** Converts records to messages. */
final class Pages {
  /** A page ends with the batch that reaches this size, so it has less than 2.5 MiB. */
  private static final int TARGET_PAGE_BYTES = 256 << 10;

  private Pages() {}

  /** Returns {@code records} as pages that end with whole batches, and share their payloads. */
  static List<LogPage> encodePages(String logName, List<io.puffinwal.client.LogRecord> records) {
    List<LogPage> pages = new ArrayList<>();
    LogPage.Builder page = LogPage.newBuilder().setLogName(logName);
    int pageBytes = 0;
    for (io.puffinwal.client.LogRecord record : records) {
      LogRecord message =
          LogRecord.newBuilder()
              .setSequence(record.sequence())
              .setEpoch(record.epoch())
              .setPayload(UnsafeByteOperations.unsafeWrap(record.payload()))
              .setTimestampMillis(record.timestampMillis())
              .setBatchIndex(record.batchIndex())
              .setBatchSize(record.batchSize())
              .build();
      page.addRecords(message);
      pageBytes += message.getSerializedSize();
      if (pageBytes >= TARGET_PAGE_BYTES && record.endsBatch()) {
        pages.add(page.build());
        page.clearRecords();
        pageBytes = 0;
      }
    }
    if (page.getRecordsCount() > 0) {
      pages.add(page.build());
    }
    return pages;
  }
}
