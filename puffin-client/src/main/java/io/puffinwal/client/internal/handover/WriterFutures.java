package io.puffinwal.client.internal.handover;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.internal.cluster.ClientFuture;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Closes the writers that reach no caller. */
final class WriterFutures {
  private WriterFutures() {}

  /** Returns a copy of {@code source}. If the application completes it, the writer is closed. */
  static CompletableFuture<LogWriter> forwardWriter(CompletableFuture<LogWriter> source) {
    CompletableFuture<LogWriter> copy = new ClientFuture<>();
    var unused =
        source.whenComplete(
            (writer, failure) -> {
              if (failure != null) {
                copy.completeExceptionally(unwrapFailure(failure));
              } else if (!copy.complete(writer)) {
                writer.close();
              }
            });
    return copy;
  }

  static void closeOnFailure(CompletableFuture<LogWriter> open, @Nullable Throwable failure) {
    if (failure != null) {
      var unused = open.thenAccept(LogWriter::close);
    }
  }

  static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
