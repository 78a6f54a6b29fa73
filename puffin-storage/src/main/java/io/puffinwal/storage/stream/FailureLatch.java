package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Stops a store at its first failed write. A retry could succeed although the device dropped the
 * data, so no operation is retried and no later completion is processed.
 */
public final class FailureLatch {
  private final Consumer<Throwable> onFailure;
  private boolean isStopped;

  public FailureLatch(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  /** Returns a completion that runs {@code onSuccess} unless any operation has failed. */
  public Disk.Completion createCompletion(Runnable onSuccess) {
    return failure -> {
      if (failure != null) {
        reportFailure(failure);
      } else if (!isStopped) {
        onSuccess.run();
      }
    };
  }

  /** Stops, and reports {@code cause} if it is the first failure. */
  public void reportFailure(IOException cause) {
    if (!isStopped) {
      isStopped = true;
      onFailure.accept(cause);
    }
  }

  /** Stops without reporting a failure. */
  public void stop() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }
}
