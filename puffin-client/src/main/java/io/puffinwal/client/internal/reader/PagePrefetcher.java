package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.TaskLimiter;
import io.puffinwal.client.internal.quorum.ReadWindow;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a committed range with several pages in flight, and yields them in order. Record sizes are
 * unknown in advance, so each page asks for as many records as the last one suggests, and the rest
 * of a page that comes back short becomes a page of its own. Not thread-safe.
 */
final class PagePrefetcher {
  private static final int MIN_PAGE_COUNT = 4;

  /** A node gets no more reads at once, and further ones would only delay other streams. */
  private static final int MAX_PAGE_COUNT = ReadWindow.MAX_OUTSTANDING_READS;

  /** The sequences [start, end) of one segment. */
  private static final class Page {
    final Segment segment;
    final long start;
    long end;
    @Nullable Scope operation;
    @Nullable List<LogRecord> records;

    Page(Segment segment, long start, long end) {
      this.segment = segment;
      this.start = start;
      this.end = end;
    }
  }

  private final ReadService service;
  private final LogName name;
  private final RecordStream stream;
  private final int pageBytes;
  private final int maxPageCount;
  private final List<Page> pages = new ArrayList<>(0);

  /** The expected record count of a full page, or 0 before the first page has arrived. */
  private long recordsPerPage;

  /** True until the first page of a replay starts; see {@link ReplayAdmission}. */
  private boolean isAdmitted;

  PagePrefetcher(ReadService service, LogName name, RecordStream stream, boolean isAdmitted) {
    this.isAdmitted = isAdmitted;
    this.service = service;
    this.name = name;
    this.stream = stream;
    int readAheadBytes = service.getCluster().getSettings().readAheadBytes();
    // A larger page would come back short, and its parts would be read one after the other.
    pageBytes = Math.max(1, Math.min(Limits.MAX_READ_BYTES, readAheadBytes / MIN_PAGE_COUNT));
    maxPageCount =
        Math.max(MIN_PAGE_COUNT, Math.min(MAX_PAGE_COUNT, readAheadBytes / Limits.MAX_READ_BYTES));
  }

  boolean isFetching() {
    return !pages.isEmpty();
  }

  /** Continues to read [start, end), where {@code start} follows the last polled page. */
  void fetchPages(MetadataEntry entry, long start, long end) {
    long next = pages.isEmpty() ? start : pages.get(pages.size() - 1).end;
    while (next < end && pages.size() < maxPageCount) {
      Segment segment = entry.findSegment(next);
      if (segment == null) {
        handleDiscardedRecords(next == start);
        break;
      }
      long limit = segment.isClosed() ? Math.min(end, segment.endSequence()) : end;
      Page page =
          new Page(
              segment, next, recordsPerPage == 0 ? limit : Math.min(limit, next + recordsPerPage));
      pages.add(page);
      next = page.end;
    }
    long startedCount = pages.stream().filter(page -> page.operation != null).count();
    for (Page page : pages) {
      if (page.operation == null && (startedCount++ < maxPageCount || page.start == start)) {
        startPage(page);
      }
    }
  }

  /** Removes and returns the next page, or returns null if it has not arrived. */
  @Nullable List<LogRecord> pollPage() {
    return pages.isEmpty() || pages.get(0).records == null ? null : pages.remove(0).records;
  }

  /** Drops all pages. */
  void reset() {
    List<Page> dropped = List.copyOf(pages);
    pages.clear();
    for (Page page : dropped) {
      if (page.operation != null) {
        page.operation.end();
      }
    }
  }

  private void startPage(Page page) {
    Scope operation = new Scope(stream::handleFailure);
    page.operation = operation;
    service.fetchPage(
        operation,
        name,
        page.segment,
        page.start,
        page.end,
        pageBytes,
        isAdmitted ? TaskLimiter.Source.ADMITTED_STREAM : TaskLimiter.Source.STREAM,
        records -> handleRecords(page, records),
        () -> handleDiscardedRecords(true));
    isAdmitted = false;
  }

  private void handleRecords(Page page, List<LogRecord> records) {
    long byteCount = 0;
    for (LogRecord record : records) {
      byteCount += RecordBatch.RECORD_HEADER_BYTES + record.payload().length;
    }
    // The margin keeps most pages whole when record sizes vary.
    recordsPerPage = Math.max(1, records.size() * (pageBytes - pageBytes / 8L) / byteCount);
    page.records = records;
    long receivedEnd = page.start + records.size();
    int index = pages.indexOf(page);
    if (receivedEnd < page.end && index < pages.size() - 1) {
      pages.add(index + 1, new Page(page.segment, receivedEnd, page.end));
    }
    page.end = receivedEnd;
    stream.advance();
  }

  private void handleDiscardedRecords(boolean isBlocking) {
    if (isBlocking) {
      reset();
      service.retryLater(stream::handleDiscardedRecords);
    }
  }
}
