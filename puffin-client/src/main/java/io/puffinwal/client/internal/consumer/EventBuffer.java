package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.internal.consumer.EventQueue.Entry;
import io.puffinwal.protocol.Limits;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Flow;
import java.util.function.Predicate;

/**
 * Collects the events of a consumer, whose streams run on several event loops. No other place holds
 * an event that the application has not received. Thread-safe.
 *
 * <p>Pushes are accepted while the buffer is below its limit, counting the largest batch for each
 * stream that has received part of one. Streams with a backlog take turns, and each turn reserves
 * the size of a full page, so the buffer holds at most about twice its limit.
 */
final class EventBuffer {
  private final long limitBytes;
  private final Runnable onFirstEvent;
  private volatile boolean hasSpace = true;

  // Guarded by this.
  private final Set<Flow.Subscription> waitingStreams = new LinkedHashSet<>();
  private final Set<Flow.Subscription> readingStreams = new HashSet<>();
  private final Set<Flow.Subscription> assemblingStreams = new HashSet<>();
  private final EventQueue queue = new EventQueue();

  /** {@code onFirstEvent} runs on the adding thread whenever the buffer stops being empty. */
  EventBuffer(long limitBytes, Runnable onFirstEvent) {
    this.limitBytes = limitBytes;
    this.onFirstEvent = onFirstEvent;
  }

  boolean hasSpace() {
    return hasSpace;
  }

  synchronized boolean isEmpty() {
    return queue.isEmpty();
  }

  void addPage(Flow.Subscription stream, int slot, LogPage page) {
    Entry entry = Entry.of(slot, page);
    synchronized (this) {
      readingStreams.remove(stream);
      changeQueue(() -> queue.addEntry(entry));
    }
  }

  /** A revocation discards the pages, changes and progress of its slot. */
  synchronized void addEvent(ConsumerEvent event) {
    changeQueue(() -> queue.addEntry(Entry.of(event.getSlot(), event)));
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

  /**
   * Passes the next events, if there are any, to {@code receiver}. They stay in the buffer if that
   * returns false. Calls must not overlap.
   */
  void deliverEvents(long maxBytes, Predicate<List<ConsumerEvent>> receiver) {
    List<Entry> taken;
    synchronized (this) {
      taken = queue.takeEntries(maxBytes);
      grantTurns();
    }
    if (!taken.isEmpty() && !receiver.test(taken.stream().map(Entry::event).toList())) {
      synchronized (this) {
        changeQueue(() -> queue.restoreEntries(taken));
      }
    }
  }

  private void changeQueue(Runnable change) {
    boolean wasEmpty = queue.isEmpty();
    change.run();
    grantTurns();
    if (wasEmpty) {
      onFirstEvent.run();
    }
  }

  private void grantTurns() {
    long usedBytes = queue.getSizeBytes();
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
