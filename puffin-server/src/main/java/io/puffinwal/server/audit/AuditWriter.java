package io.puffinwal.server.audit;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes lines to a {@link RotatingFile} on its own thread. While writes fail, the lines wait in a
 * bounded queue. Those that exceed it are counted, and the file later gets the count. Thread-safe.
 */
final class AuditWriter {
  static final int MAX_QUEUED_COUNT = 65_536;

  private static final Logger LOGGER = LoggerFactory.getLogger(AuditWriter.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A write that blocks for longer counts as failing. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  /** Keeps the event loop from waking this thread for each entry of a burst. */
  private static final Duration IDLE_DELAY = Duration.ofMillis(10);

  private final BlockingQueue<Supplier<String>> queue = new LinkedBlockingQueue<>(MAX_QUEUED_COUNT);
  private final AtomicLong lostEntryCount = new AtomicLong();
  private final RotatingFile file;
  private final Thread thread;
  private volatile boolean isFailing;
  private volatile boolean isStopping;
  private volatile OptionalLong writeStartNanos = OptionalLong.empty();

  AuditWriter(RotatingFile file) {
    this.file = file;
    thread = Thread.ofPlatform().name("puffin-audit").daemon().unstarted(this::writeQueuedLines);
    thread.start();
  }

  /** Never blocks. */
  void queueLine(Supplier<String> formatter) {
    if (!queue.offer(formatter)) {
      lostEntryCount.incrementAndGet();
    }
  }

  long getLostEntryCount() {
    return lostEntryCount.get();
  }

  boolean isFailing() {
    return isFailing
        || writeStartNanos.stream()
            .anyMatch(start -> System.nanoTime() - start > WRITE_TIMEOUT.toNanos());
  }

  /** Writes the queued lines. A failing or blocked destination only delays the return. */
  void stopWriting() throws InterruptedException {
    isStopping = true;
    // An empty text only wakes the thread.
    var _ = queue.offer(() -> "");
    if (!thread.join(RETRY_DELAY.multipliedBy(2)) || isFailing) {
      LOGGER.error("The audit log lacks its last entries: queuedEntryCount={}", queue.size());
    }
  }

  private void writeQueuedLines() {
    long reportedCount = 0;
    try (file) {
      while (!isStopping || !(isFailing || queue.isEmpty())) {
        StringBuilder lines = new StringBuilder();
        do {
          lines.append(queue.take().get());
        } while (lines.length() < RotatingFile.BATCH_BYTES && !queue.isEmpty());
        long newCount = lostEntryCount.get() - reportedCount;
        if (newCount > 0) {
          reportedCount += newCount;
          var entry = new AuditEntry("entries_lost", null, "", "ok", Map.of("count", newCount));
          lines.append(AuditFormat.formatLine(entry, Instant.now()));
        }
        writeStartNanos = OptionalLong.of(System.nanoTime());
        writeLines(lines.toString());
        writeStartNanos = OptionalLong.empty();
        if (queue.isEmpty() && !isStopping) {
          Thread.sleep(IDLE_DELAY);
        }
      }
    } catch (InterruptedException e) {
      isFailing = true;
    }
  }

  private void writeLines(String lines) throws InterruptedException {
    boolean isLastAttempt;
    do {
      // A stop repeats a failed write once, which suffices if the file was only replaced.
      isLastAttempt = isFailing && isStopping;
      try {
        file.appendLines(lines);
        isFailing = false;
      } catch (IOException e) {
        if (!isFailing) {
          LOGGER.error("Cannot write the audit log; its entries wait in memory. {}", e.toString());
        }
        isFailing = true;
        Thread.sleep(isStopping ? Duration.ZERO : RETRY_DELAY);
      }
    } while (isFailing && !isLastAttempt);
  }
}
