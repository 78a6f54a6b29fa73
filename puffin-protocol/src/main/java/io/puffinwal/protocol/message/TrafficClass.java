package io.puffinwal.protocol.message;

/** Each class has its own connections, so one never queues behind another. */
public enum TrafficClass {
  /** Live appends and commit positions. A node stops reading these when its disk is behind. */
  APPEND,
  /** Seals, tail recovery, metadata entries, status queries, tailing and membership. */
  CONTROL,
  /** Replay and background repair. */
  BULK,
  /** Like {@link #APPEND}, for the logs that have many bytes in flight. */
  BULK_APPEND;

  public boolean isAppend() {
    return this == APPEND || this == BULK_APPEND;
  }
}
