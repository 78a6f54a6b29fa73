package io.puffinwal.client.internal.append;

/** The receiver of the events of one log's queue. */
interface QueueListener {
  /** Runs on the event loop when a backlog has started, and after an observed commit. */
  void handleQueueChange();
}
