package io.puffinwal.client.internal.writer;

import io.puffinwal.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * R5: sends the commit positions that no append has carried. Only a subscriber waits for one, since
 * a tail query derives the commit from acknowledgements; so a replica without subscribers gets it
 * only once its log is idle. Not thread-safe.
 */
final class CommitAnnouncer {
  /** The time for which a subscriber's commit position waits for an append that can carry it. */
  private static final long URGENT_DELAY_NANOS = 1_000_000;

  private static final long STEP_NANOS = 5_000_000;

  /** A log is idle when its commit position has not changed for this many steps. */
  private static final int IDLE_STEP_COUNT = 20;

  /** The state of one appender in the two queues. */
  static final class Entry {
    private final SegmentAppender appender;
    private int urgentZones;
    private boolean isWaitingForIdle;
    private long observedCommitIndex;
    private long dueStep;

    Entry(SegmentAppender appender) {
      this.appender = appender;
    }

    long prefetchFields() {
      return dueStep;
    }
  }

  private final EventLoop loop;
  private final AppendSender sender;
  private final ArrayDeque<Entry> urgentEntries = new ArrayDeque<>();

  /** In the order of their due steps. */
  private final ArrayDeque<Entry> waitingEntries = new ArrayDeque<>();

  private long step;
  private boolean isStepScheduled;

  CommitAnnouncer(EventLoop loop, AppendSender sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Announces the commit position to the zones in {@code zoneMask} within a millisecond. */
  void announceSoon(Entry entry, int zoneMask) {
    if (entry.urgentZones == 0) {
      if (urgentEntries.isEmpty()) {
        loop.schedule(URGENT_DELAY_NANOS, this::announceUrgentEntries);
      }
      urgentEntries.add(entry);
    }
    entry.urgentZones |= zoneMask;
  }

  /** Announces the commit position to all zones once it has stopped changing. */
  void announceWhenIdle(Entry entry) {
    if (!entry.isWaitingForIdle) {
      entry.isWaitingForIdle = true;
      entry.observedCommitIndex = entry.appender.getCommitIndex();
      entry.dueStep = step + IDLE_STEP_COUNT;
      waitingEntries.add(entry);
      scheduleStep();
    }
  }

  private void announceUrgentEntries() {
    while (!urgentEntries.isEmpty()) {
      Entry entry = urgentEntries.removeFirst();
      entry.appender.announceCommit(entry.urgentZones);
      entry.urgentZones = 0;
    }
  }

  private void scheduleStep() {
    if (!isStepScheduled && !waitingEntries.isEmpty()) {
      isStepScheduled = true;
      loop.schedule(STEP_NANOS, this::advanceStep);
    }
  }

  private void advanceStep() {
    step++;
    while (!waitingEntries.isEmpty() && waitingEntries.getFirst().dueStep <= step) {
      Entry entry = waitingEntries.removeFirst();
      entry.isWaitingForIdle = false;
      if (entry.appender.getCommitIndex() == entry.observedCommitIndex) {
        entry.appender.announceCommitInBatch();
      } else {
        announceWhenIdle(entry);
      }
    }
    sender.flushBatch();
    isStepScheduled = false;
    scheduleStep();
  }
}
