package io.puffinwal.bench.load.driver;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.PuffinException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An open writer. The generator calls it from one thread at a time. */
public interface LogOwner {
  /**
   * Receives the outcome of one append, exactly once. It is the Puffin WAL client's callback too,
   * because an adapter would be an allocation per record.
   */
  interface AppendListener extends AppendCallback {
    void onCommitted(long sequence);

    /**
     * Reports an append that was not acknowledged.
     *
     * @param rejected true if the record will never be readable, false if its outcome is unknown
     */
    void onFailed(Throwable cause, boolean rejected);

    @Override
    default void handleOutcome(long sequence, @Nullable PuffinException failure) {
      if (failure == null) {
        onCommitted(sequence);
      } else {
        onFailed(failure, failure instanceof AppendRejectedException);
      }
    }
  }

  /** Returns a number that is greater for each later owner of the log. */
  long getEpoch();

  /** Returns the records that recovery found. The first append gets the end of this range. */
  LogDriver.SequenceRange getRecoveredRange();

  /**
   * Appends a copy of the first {@code length} bytes of {@code payload}.
   *
   * @throws AppendRefusedException if the record was not accepted; the listener is then not called
   */
  void appendRecord(byte[] payload, int length, AppendListener listener)
      throws AppendRefusedException;

  CompletableFuture<Void> truncateBelow(long sequence);

  CompletableFuture<Void> closeWriter();
}
