package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import io.puffinwal.protocol.Limits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Flow;

/**
 * Collects the events of a consumer, whose streams run on several event loops. Thread-safe.
 *
 * <p>Pushes are accepted while the buffer is below its limit, counting the largest batch for each
 * stream that has received part of one. Streams with a backlog take turns, and each turn reserves
 * the size of a full page, so the buffer holds at most about twice its limit.
 */
final class EventBuffer {
  /** The approximate heap size of an event or a record, without payloads. */
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  private record Entry(int slot, ConsumerEvent event, long sizeBytes) {}

  private final long limitBytes;
  private final Runnable onFirstEvent;
  private volatile boolean hasSpace = true;

  // Guarded by this.
  private final Set<Flow.Subscription> waitingStreams = new LinkedHashSet<>();
  private final Set<Flow.Subscription> readingStreams = new HashSet<>();
  private final Set<Flow.Subscription> assemblingStreams = new HashSet<>();
  private List<Entry> entries = new ArrayList<>();
  private long usedBytes;

  /** {@code onFirstEvent} runs on the adding thread whenever the buffer stops being empty. */
  EventBuffer(long limitBytes, Runnable onFirstEvent) {
    this.limitBytes = limitBytes;
    this.onFirstEvent = onFirstEvent;
  }

  boolean hasSpace() {
    return hasSpace;
  }

  void addPage(Flow.Subscription stream, int slot, LogPage page) {
    long sizeBytes = OBJECT_OVERHEAD_BYTES;
    for (LogRecord record : page.records()) {
      sizeBytes += OBJECT_OVERHEAD_BYTES + record.payload().length;
    }
    synchronized (this) {
      readingStreams.remove(stream);
      addEntry(new Entry(slot, page, sizeBytes));
    }
  }

  synchronized void addEvent(ConsumerEvent event) {
    addEntry(new Entry(event.getSlot(), event, 2 * OBJECT_OVERHEAD_BYTES));
  }

  /** Requests one page of {@code stream} in its turn. Does nothing if it already waits or reads. */
  synchronized void addBacklog(Flow.Subscription stream) {
    if (!readingStreams.contains(stream) && waitingStreams.add(stream)) {
      grantTurns();
    }
  }

  /** It delays no turn, because the stream may need one to complete its batch. */
  synchronized void setAssembling(Flow.Subscription stream, boolean isAssembling) {
    if (isAssembling) {
      assemblingStreams.add(stream);
    } else {
      assemblingStreams.remove(stream);
    }
    grantTurns();
  }

  synchronized void removeStream(Flow.Subscription stream) {
    assemblingStreams.remove(stream);
    waitingStreams.remove(stream);
    readingStreams.remove(stream);
    grantTurns();
  }

  /** Discards the events of {@code slot}, except for its assignments and revocations. */
  synchronized void discardSlot(int slot) {
    entries.removeIf(
        entry ->
            entry.slot == slot
                && !(entry.event instanceof SlotAssigned || entry.event instanceof SlotRevoked));
    usedBytes = entries.stream().mapToLong(Entry::sizeBytes).sum();
    grantTurns();
  }

  List<ConsumerEvent> takeEvents() {
    List<Entry> taken;
    synchronized (this) {
      taken = entries;
      entries = new ArrayList<>();
      usedBytes = 0;
      grantTurns();
    }
    return taken.stream().map(Entry::event).toList();
  }

  private void addEntry(Entry entry) {
    entries.add(entry);
    usedBytes += entry.sizeBytes;
    grantTurns();
    if (entries.size() == 1) {
      onFirstEvent.run();
    }
  }

  private void grantTurns() {
    hasSpace = usedBytes + (long) assemblingStreams.size() * Limits.MAX_BATCH_BYTES < limitBytes;
    while (!waitingStreams.isEmpty()
        && usedBytes + (long) readingStreams.size() * Limits.MAX_READ_BYTES < limitBytes) {
      Flow.Subscription stream = waitingStreams.iterator().next();
      waitingStreams.remove(stream);
      readingStreams.add(stream);
      stream.request(1);
    }
  }
}
