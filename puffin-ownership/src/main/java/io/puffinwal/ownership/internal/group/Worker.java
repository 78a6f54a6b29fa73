package io.puffinwal.ownership.internal.group;

/**
 * What a member does with one item, for at most one ownership. The group calls it on its loop, so
 * no method may block. The calls are {@code (startStandby | catchUp | cancelCatchUp)* (acquire
 * release?)? close}.
 */
public interface Worker {
  /** The client refuses greater tokens, and a slot shares its token among its items. */
  long MAX_FENCING_EPOCH = (1L << 62) - (1L << 32);

  /** Returns false if the group ignores {@link Listener#handleFenced} for the owner of a token. */
  static boolean canExceedEpoch(long epoch, long token) {
    return epoch < MAX_FENCING_EPOCH || epoch <= token;
  }

  /** Creates the worker of an item. */
  interface Factory {
    Worker createWorker(String itemName, Listener listener);
  }

  /** Receives a worker's events, from any thread. The last three end the worker. */
  interface Listener {
    /** Completes {@link #catchUp}. */
    void handleCaughtUp();

    /** Completes {@link #acquire}. */
    void handleServing();

    /** Completes {@link #release}. */
    void handleReleased();

    /** Asks for a token above {@code epoch}, because the last one is used up or superseded. */
    void handleFenced(long epoch);

    /** Asks the group to try another member. */
    void handleFailure(Throwable cause);
  }

  /**
   * Prepares, at low priority, to take over after a failure. A further call means that the standby
   * may have fallen behind.
   */
  void startStandby();

  /** Prepares to take over at once. */
  void catchUp();

  /** Like {@link #catchUp}, for a move that only balances the load, and so may take longer. */
  default void catchUpAtLimitedRate() {
    catchUp();
  }

  /** Continues as a standby after {@link #catchUp}, because the move was cancelled. */
  default void cancelCatchUp() {}

  /** Takes over, and fences every owner with a lower token. No token is passed twice. */
  void acquire(long token);

  /** Stops serving, and finishes the accepted work. */
  void release();

  /** Stops. Another member may already have acquired the item. Later events are ignored. */
  void close();
}
