package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk;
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
      if (isStopped) {
        return;
      }
      if (failure == null) {
        onSuccess.run();
      } else {
        isStopped = true;
        onFailure.accept(failure);
      }
    };
  }

  /** Stops without reporting a failure. */
  public void stop() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }
}
