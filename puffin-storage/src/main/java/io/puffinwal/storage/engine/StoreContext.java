package io.puffinwal.storage.engine;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.journal.JournalWriter;
import io.puffinwal.storage.stream.FailureLatch;
import io.puffinwal.storage.stream.Streams;

/** The parts of an open store that its background tasks share. */
record StoreContext(
    EventLoop loop,
    StoreSettings settings,
    FailureLatch latch,
    LogTable table,
    Streams streams,
    JournalWriter journal,
    LogUpdater writer,
    DamageHandler damageHandler) {
  /** The pause between the steps of a background task, in which the loop serves requests. */
  static final long STEP_DELAY_NANOS = 200_000;

  /** Runs {@code task} after {@code delayNanos}, unless the store has stopped by then. */
  void scheduleStep(long delayNanos, Runnable task) {
    loop.schedule(
        delayNanos,
        () -> {
          if (!latch.isStopped()) {
            task.run();
          }
        });
  }
}
