package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.protocol.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Flow;

/**
 * Collects the pages of a consumer's streams, which run on several event loops. Thread-safe.
 *
 * <p>Pushes are accepted while the buffer is below its limit. Streams with a backlog take turns,
 * and each turn reserves the size of a full page, so the buffer holds at most about twice its
 * limit.
 */
final class PendingPages {
  /** The approximate heap size of a page or a record, without payloads. */
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  private final long limitBytes;
  private final Runnable onFirstPage;
  private volatile boolean hasSpace = true;

  // Guarded by this.
  private final Set<Flow.Subscription> waitingStreams = new LinkedHashSet<>();
  private final Set<Flow.Subscription> readingStreams = new HashSet<>();
  private List<LogPage> pages = new ArrayList<>();
  private long usedBytes;

  /** {@code onFirstPage} runs on a stream's thread whenever the buffer stops being empty. */
  PendingPages(long limitBytes, Runnable onFirstPage) {
    this.limitBytes = limitBytes;
    this.onFirstPage = onFirstPage;
  }

  boolean hasSpace() {
    return hasSpace;
  }

  synchronized void addPage(Flow.Subscription stream, LogPage page) {
    pages.add(page);
    usedBytes += OBJECT_OVERHEAD_BYTES;
    for (LogRecord record : page.records()) {
      usedBytes += OBJECT_OVERHEAD_BYTES + record.payload().length;
    }
    readingStreams.remove(stream);
    grantTurns();
    if (pages.size() == 1) {
      onFirstPage.run();
    }
  }

  /** Requests one page of {@code stream} in its turn. Does nothing if it already waits or reads. */
  synchronized void addBacklog(Flow.Subscription stream) {
    if (!readingStreams.contains(stream) && waitingStreams.add(stream)) {
      grantTurns();
    }
  }

  synchronized void removeStream(Flow.Subscription stream) {
    waitingStreams.remove(stream);
    readingStreams.remove(stream);
    grantTurns();
  }

  synchronized List<LogPage> takePages() {
    List<LogPage> taken = pages;
    pages = new ArrayList<>();
    usedBytes = 0;
    grantTurns();
    return Collections.unmodifiableList(taken);
  }

  private void grantTurns() {
    hasSpace = usedBytes < limitBytes;
    while (!waitingStreams.isEmpty()
        && usedBytes + (long) readingStreams.size() * Limits.MAX_READ_BYTES < limitBytes) {
      Flow.Subscription stream = waitingStreams.iterator().next();
      waitingStreams.remove(stream);
      readingStreams.add(stream);
      stream.request(1);
    }
  }
}
