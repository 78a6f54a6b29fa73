package io.puffinwal.ownership;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * The application's state of one log. It must be a deterministic function of the log's records, so
 * change it only in {@link #applyRecord} and {@link #loadSnapshot}.
 *
 * <p>The group calls these methods, and the log's {@linkplain RequestHandler requests}, one at a
 * time on its callback executor, so the state needs no locks. An object serves at most one
 * ownership; the group creates a new one for the next.
 *
 * <p>If a call throws or exceeds the {@linkplain OwnerGroupBuilder#setCallbackTimeout callback
 * timeout}, the group discards the object and moves the log to another member. The exception is
 * {@link #writeSnapshot}: if it throws, the log keeps serving and the snapshot is tried again.
 */
public interface LogState {
  /**
   * Applies the next committed record. It is called on the owner, after each of its own appends has
   * committed, and on the standby. Do not throw for a record that the application can append: every
   * member would fail on it.
   */
  void applyRecord(long sequence, byte[] payload);

  /** Writes everything that the records so far have changed. The log waits meanwhile. */
  void writeSnapshot(DataOutputStream output) throws IOException;

  /** Restores what {@link #writeSnapshot} wrote. If it is called, it is the first call. */
  void loadSnapshot(DataInputStream input) throws IOException;

  /**
   * Reports that this process owns the log and has applied all its records. Requests follow. Start
   * background work here, such as sending what an outbox holds.
   */
  default void startServing(OwnedLog log) {}

  /** Follows {@link #startServing} when this process has given up or lost the log. */
  default void stopServing() {}

  /** Releases the resources of an owner or a standby. It is the last call. */
  default void close() {}
}
