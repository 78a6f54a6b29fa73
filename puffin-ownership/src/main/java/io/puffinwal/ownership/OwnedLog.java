package io.puffinwal.ownership;

import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One ownership of a log in an {@link OwnerGroup}. Thread-safe; no method blocks.
 *
 * <p>Its futures complete in turn with the log's other callbacks. A stage that a callback adds to
 * one may therefore read the {@link LogState}. Waiting for one in a callback would deadlock, and
 * throws {@link IllegalStateException}.
 */
public interface OwnedLog {
  /** Returns the log's name. */
  String getName();

  /** Returns the fencing token of this ownership, which exceeds those of all earlier ones. */
  long getEpoch();

  /** See {@link LogWriter#getLastTimestampMillis}. Send it along with an effect on another log. */
  long getLastTimestampMillis();

  /** See {@link LogWriter#raiseTimestamp}. Call it before you append such an effect. */
  void raiseTimestamp(long minTimestampMillis);

  /**
   * Appends a copy of {@code payload}. Appends commit in the order of the calls.
   *
   * @return a future with the record's sequence, completed right after {@link LogState#applyRecord}
   *     has applied the committed record. It fails with {@link AppendRejectedException} or {@link
   *     OutcomeUnknownException} if the ownership ends first
   * @throws BackpressureException if the record was not accepted, because too many are pending or
   *     the cluster is full
   * @throws IllegalArgumentException if the payload exceeds {@link LogWriter#MAX_PAYLOAD_BYTES}
   */
  CompletableFuture<Long> appendRecord(byte[] payload);

  /**
   * Like {@link #appendRecord}, for an {@linkplain LogWriter#appendBatch(List) atomic batch}, with
   * that method's limits and exceptions. On every member, no request or snapshot runs between the
   * records of a batch.
   *
   * @return a future with the first record's sequence, completed after the last one is applied
   */
  CompletableFuture<Long> appendBatch(List<byte[]> payloads);

  /**
   * Checks with a majority of zones that no other process has taken the log over. Requests do that
   * by themselves; call it before background work reveals the state. It is no lease.
   *
   * @return a future that fails with {@link NotOwnerException} or {@link UnavailableException}
   */
  CompletableFuture<Void> verifyOwnership();
}
