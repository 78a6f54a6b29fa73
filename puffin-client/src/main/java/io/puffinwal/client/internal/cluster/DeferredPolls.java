package io.puffinwal.client.internal.cluster;

import java.util.concurrent.Executor;

/** A consumer that can take a poll's events from its buffer as late as in the poll's callback. */
public interface DeferredPolls {
  /** Completes all polls on {@code executor}, which runs its tasks in order and one at a time. */
  void setPollExecutor(Executor executor);
}
