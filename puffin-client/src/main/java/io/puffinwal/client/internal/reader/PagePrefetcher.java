package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.AsyncSemaphore.Requester;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a committed range with several pages in flight, and yields them in order. Record sizes are
 * unknown in advance, so each page asks for as many records as the last one suggests, and the rest
 * of a page that comes back short becomes a page of its own. Not thread-safe.
 *
 * <p>Invariant: a page is either the next one of a subscriber with demand, and is then delivered on
 * arrival, or has a {@link PageCharge} until the application receives it. A callback executor
 * receives no page on arrival, so a page for it that cannot be charged is read again with a reserve
 * slot. The streams of one callback queue take turns for that, and a page returns its slot once the
 * queue has a thread. A blocked callback therefore holds no slot, and one such page at most.
 *
 * <p>An iterator keeps its page while it applies the records, for any length of time. One that
 * cannot be charged therefore receives its page in small slices, and reads in a slot only after a
 * larger record or batch. The rest of the page stays here until the {@link UnchargedPageCache}
 * evicts it. Such a page is no larger than what the iterator has received since its last eviction,
 * which bounds the bytes that are read twice.
 */
final class PagePrefetcher {
  private static final int MIN_PAGE_COUNT = 4;

  /** What an iterator may hold without a charge. */
  private static final int SMALL_PAGE_BYTES = 16 << 10;

  /** The sequences [start, end) of one segment. */
  private final class Page {
    final Segment segment;
    final long start;
    long end;
    int maxBytes;
    boolean isBlocked;
    final PageCharge charge;
    @Nullable Scope operation;
    @Nullable List<LogRecord> records;

    Page(Segment segment, long start, long end) {
      charge = new PageCharge(service);
      this.segment = segment;
      this.start = start;
      this.end = end;
    }
  }

  private final ReadService service;
  private final LogName name;
  private final RecordStream stream;
  private final int maxPageBytes;
  private final int maxPageCount;
  private final List<Page> pages = new ArrayList<>(0);

  private final Backoff discardBackoff = ReadService.createDiscardBackoff();
  private final SchedulingGroup group;

  /** Null until the stream has been admitted, by its first query or its first page. */
  private @Nullable Requester requester;

  /** The mean size of the last page's records, or 0 before the first page has arrived. */
  private long recordBytes;

  private int pageBytes;

  /** Whether a page was dropped for lack of budget, so that later ones are charged in advance. */
  private boolean hasDroppedPage;

  /** Whether the next record or batch is read in a reserve slot, because the last one needed it. */
  private boolean needsSlot;

  /** The bytes that an iterator has received since its last eviction. */
  private long receivedBytes;

  /** Exceeds {@link #SMALL_PAGE_BYTES} only if that slice was a single record or batch. */
  private long lastSliceBytes;

  /**
   * A node bounds the disk requests of one read, so it returns fewer records if they are scattered.
   */
  private long nodeRecordLimit = Integer.MAX_VALUE;

  PagePrefetcher(ReadService service, LogName name, RecordStream stream, SchedulingGroup group) {
    this.group = group;
    this.service = service;
    this.name = name;
    this.stream = stream;
    int readAheadBytes = service.getCluster().getSettings().readAheadBytes();
    // A larger page would come back short, and its parts would be read one after the other.
    maxPageBytes = Math.max(1, Math.min(Limits.MAX_READ_BYTES, readAheadBytes / MIN_PAGE_COUNT));
    maxPageCount = Math.max(MIN_PAGE_COUNT, readAheadBytes / Limits.MAX_READ_BYTES);
  }

  /** Gives the stream its own share of the {@link PageScheduler}. */
  void markAdmitted() {
    if (requester == null) {
      requester = service.getScheduler().getInFlightBytes().createRequester();
    }
  }

  void setNeedsSlot(boolean newNeedsSlot) {
    needsSlot = newNeedsSlot;
  }

  boolean isFetching() {
    return !pages.isEmpty();
  }

  /** Continues to read [start, end), where {@code start} follows the last polled page. */
  void fetchPages(MetadataEntry entry, long start, long end, boolean hasDemand) {
    releaseBlockedSlot();
    pageBytes = Math.min(maxPageBytes, service.getScheduler().applyWindow());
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
              segment,
              next,
              recordBytes == 0 ? limit : Math.min(limit, next + getPageRecordCount()));
      pages.add(page);
      next = page.end;
    }
    long startedCount = pages.stream().filter(page -> page.operation != null).count();
    for (Page page : List.copyOf(pages)) {
      if (page.operation != null) {
        continue;
      }
      if (page.start == start && hasDemand) {
        readDemandedPage(page);
      } else if (startedCount >= maxPageCount || !tryReadAhead(page)) {
        return;
      }
      if (pages.isEmpty()) {
        // The read was refused, which has ended the stream.
        return;
      }
      startedCount++;
    }
  }

  /** Moves the next page to the stream. Returns false if it has not arrived. */
  boolean tryMovePage() {
    List<LogRecord> records = pages.isEmpty() ? null : pages.get(0).records;
    if (records == null) {
      return false;
    }
    Page page = pages.remove(0);
    // A page that was promoted while it waited would keep them alive in the next young collection.
    page.records = null;
    int chargedBytes = page.charge.getChargedBytes();
    receivedBytes += chargedBytes;
    boolean isSliced = stream.getDeliveryMode() == DeliveryMode.ITERATOR && chargedBytes == 0;
    stream.addRecords(isSliced ? takeSlice(page, records) : records, page.charge);
    return true;
  }

  /**
   * Returns the first batches of {@code records}, and makes the others the next page. An incomplete
   * batch at the end belongs to the last slice.
   */
  private List<LogRecord> takeSlice(Page page, List<LogRecord> records) {
    service.getUnchargedPages().removePage(this);
    int sliceCount = 0;
    long byteCount = 0;
    boolean hasRemainder = false;
    for (int index = 0; index < records.size() && !hasRemainder; index++) {
      byteCount += getSizeBytes(records.get(index));
      if (records.get(index).endsBatch()) {
        hasRemainder = sliceCount > 0 && byteCount > SMALL_PAGE_BYTES;
        if (!hasRemainder) {
          sliceCount = index + 1;
          lastSliceBytes = byteCount;
        }
      }
    }
    receivedBytes += hasRemainder ? lastSliceBytes : byteCount;
    if (hasRemainder) {
      Page remainder = new Page(page.segment, page.start + sliceCount, page.end);
      remainder.operation = page.operation;
      remainder.records = records.subList(sliceCount, records.size());
      pages.add(0, remainder);
      service.getUnchargedPages().addPage(this);
    }
    // A view would keep the whole page reachable from the iterator.
    return List.copyOf(hasRemainder ? records.subList(0, sliceCount) : records);
  }

  private static int getSizeBytes(LogRecord record) {
    return RecordBatch.RECORD_HEADER_BYTES + record.payload().length;
  }

  /** The iterator's next request reads the records again. */
  void evictUnchargedPage() {
    receivedBytes = 0;
    reset();
  }

  /** Drops all pages. */
  void reset() {
    dropPages(0);
  }

  private void dropPages(int firstIndex) {
    if (firstIndex == 0) {
      service.getUnchargedPages().removePage(this);
    }
    List<Page> dropped = List.copyOf(pages.subList(firstIndex, pages.size()));
    pages.subList(firstIndex, pages.size()).clear();
    for (Page page : dropped) {
      page.charge.release();
      if (page.operation != null) {
        page.operation.end();
      }
    }
  }

  private long getPageRecordCount() {
    // The margin keeps most pages whole when record sizes vary.
    return Math.max(1, Math.min(nodeRecordLimit, pageBytes / recordBytes) * 7 / 8);
  }

  private int estimatePageBytes() {
    return (int) Math.max(pageBytes, recordBytes);
  }

  private void readDemandedPage(Page page) {
    if (stream.hasBatchSlot()) {
      createFetcher(page, Math.min(page.end, stream.getBatchEnd()), pageBytes).startRead();
    } else if (needsSlot && stream.getBatchEnd() == 0) {
      requestSlot(page);
    } else if (!hasDroppedPage || page.charge.tryCharge(estimatePageBytes())) {
      createFetcher(page, page.end, pageBytes).startRead();
    } else if (!needsSlot && permitsSmallPage(Math.max(recordBytes, lastSliceBytes))) {
      createFetcher(page, page.end, getUnchargedPageBytes()).startRead();
    } else {
      requestSlot(page);
    }
  }

  private boolean permitsSmallPage(long sizeBytes) {
    return stream.getDeliveryMode() == DeliveryMode.ITERATOR && sizeBytes <= SMALL_PAGE_BYTES;
  }

  private int getUnchargedPageBytes() {
    return permitsSmallPage(0)
        ? (int) Math.min(pageBytes, Math.max(SMALL_PAGE_BYTES, receivedBytes))
        : pageBytes;
  }

  private void requestSlot(Page page) {
    Scope slot = new Scope(cause -> {});
    page.operation = slot;
    CompletableFuture<Void> turnEnd = new CompletableFuture<>();
    page.charge.setSlot(slot, turnEnd);
    Runnable readPage = () -> createFetcher(page, page.end, getUnchargedPageBytes()).startRead();
    stream.requestTurn(
        turnEnd, () -> service.getReserveSlots(stream.getDeliveryMode()).submit(slot, readPage));
  }

  /** A page that waits for the end of a fault delays no other stream. */
  private void handleBlockedPage(Page page) {
    page.isBlocked = true;
    if (page.charge.hasSlot()) {
      page.charge.release();
    }
    releaseBlockedSlot();
  }

  /** The blocked read continues, to keep its timeout, but {@link #handleBatch} discards it. */
  private void releaseBlockedSlot() {
    if (stream.hasBatchSlot() && !pages.isEmpty() && pages.get(0).isBlocked) {
      stream.dropHeldRecords();
    }
  }

  private boolean tryReadAhead(Page page) {
    if (!page.charge.tryCharge(estimatePageBytes())) {
      return false;
    }
    if (createFetcher(page, page.end, pageBytes).tryStartRead()) {
      return true;
    }
    page.operation = null;
    page.charge.release();
    return false;
  }

  private PageFetcher createFetcher(Page page, long end, int maxBytes) {
    Scope operation = new Scope(stream::handleFailure);
    page.operation = operation;
    page.maxBytes = maxBytes;
    operation.setBlockListener(() -> handleBlockedPage(page));
    PageFetcher fetcher =
        service.createFetcher(
            operation,
            new PageRequest(name, page.segment, page.start, end, maxBytes, recordBytes, group),
            requester != null ? requester : service.getScheduler().getArrivalRequester(),
            batch -> handleBatch(page, batch),
            () -> handleDiscardedPage(page));
    fetcher.setAbsenceListener(stream::handleAbsentPage);
    return fetcher;
  }

  private void handleBatch(Page page, RecordBatch batch) {
    markAdmitted();
    page.isBlocked = false;
    if (pages.get(0) == page && page.start != stream.getNextSequence()) {
      reset();
      stream.advance();
    } else if (stream.isDeferred()
        && !page.charge.tryCharge(batch.getSizeBytes())
        && !stream.hasBatchSlot()
        && !permitsSmallPage(batch.getSizeBytes() / (hasDroppedPage ? batch.count() : 1))) {
      hasDroppedPage = true;
      // A node returns one record even if that exceeds the limit of a small page.
      needsSlot |= page.maxBytes <= SMALL_PAGE_BYTES;
      recordBytes = batch.getSizeBytes() / batch.count();
      page.operation = null;
      stream.advance();
    } else {
      handleRecords(
          page, service.convertRecords(name, stream.getLatestEntry(), page.segment, batch));
    }
  }

  private void handleRecords(Page page, List<LogRecord> records) {
    long byteCount = 0;
    for (LogRecord record : records) {
      byteCount += getSizeBytes(record);
    }
    recordBytes = byteCount / records.size();
    page.records = records;
    long receivedEnd = page.start + records.size();
    boolean isLimitedByNode = receivedEnd < page.end && byteCount < page.maxBytes / 2;
    nodeRecordLimit =
        isLimitedByNode ? records.size() : Math.max(nodeRecordLimit, records.size() * 5L / 4 + 2);
    int index = pages.indexOf(page);
    if (receivedEnd < page.end && index < pages.size() - 1) {
      pages.add(index + 1, new Page(page.segment, receivedEnd, page.end));
    }
    page.end = receivedEnd;
    stream.advance();
  }

  /** Nodes release segments in any order, so the pages before {@code page} may still arrive. */
  private void handleDiscardedPage(Page page) {
    int index = pages.indexOf(page);
    dropPages(Math.max(0, index));
    handleDiscardedRecords(index <= 0);
  }

  private void handleDiscardedRecords(boolean isBlocking) {
    if (isBlocking) {
      reset();
      discardBackoff.scheduleRetry(service.getCluster().getLoop(), stream::handleDiscardedRecords);
    }
  }
}
