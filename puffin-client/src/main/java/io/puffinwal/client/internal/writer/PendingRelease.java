package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * The release that one open waits for. Completes with true if the previous owner has released the
 * log, and with false if the release has failed or timed out. Thread-safe.
 */
public final class PendingRelease extends ClientFuture<Boolean> {
  private final CompletableFuture<Boolean> abort = new CompletableFuture<>();
  private volatile MetadataEntry openedEntry = MetadataEntry.NONE;

  private PendingRelease() {}

  /** Returns {@code release} itself if it has this class, so that its creator controls the open. */
  public static PendingRelease wrapStage(CompletionStage<?> release) {
    if (release instanceof PendingRelease pending) {
      return pending;
    }
    var pending = new PendingRelease();
    release.whenComplete((result, failure) -> pending.complete(failure == null));
    return pending;
  }

  /** Fails the open, unless it has started to fence. */
  public void abortOpen() {
    abort.complete(true);
  }

  /** Returns true after {@link #abortOpen}. */
  public boolean isAborted() {
    return abort.isDone();
  }

  /** Returns the first entry of the open's epoch. Valid once the open has returned its writer. */
  public MetadataEntry getOpenedEntry() {
    return openedEntry;
  }

  void setOpenedEntry(MetadataEntry entry) {
    openedEntry = entry;
  }

  CompletableFuture<Boolean> getAbort() {
    return abort;
  }
}
