package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The future of an append. It is its own callback, which saves one object per append. */
public final class AppendFuture extends ClientFuture<Long> implements AppendCallback {
  /** Implements {@link LogWriter#appendRecord(byte[])} with the overload that takes a callback. */
  public static CompletableFuture<Long> appendRecord(LogWriter writer, byte[] payload) {
    AppendFuture future = new AppendFuture();
    try {
      writer.appendRecord(payload, 0, payload.length, future);
    } catch (AppendRejectedException e) {
      future.completeExceptionally(e);
    }
    return future;
  }

  /** Implements {@link LogWriter#appendBatch(List)} with the overload that takes a callback. */
  public static CompletableFuture<Long> appendBatch(LogWriter writer, List<byte[]> payloads) {
    AppendFuture future = new AppendFuture();
    try {
      writer.appendBatch(payloads, future);
    } catch (AppendRejectedException e) {
      future.completeExceptionally(e);
    }
    return future;
  }

  @Override
  public void handleOutcome(long sequence, @Nullable PuffinException failure) {
    if (failure == null) {
      complete(boxSequence(sequence));
    } else {
      completeExceptionally(failure);
    }
  }

  /** An outcome is reported only once, so it must not be lost to a failed allocation. */
  private static Long boxSequence(long sequence) {
    while (true) {
      try {
        return sequence;
      } catch (OutOfMemoryError e) {
        HeapBackoff.delayRetry();
      }
    }
  }
}
