package io.puffinwal.server.lifecycle;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R22: the copies that a node has made of its data directory because it may hold the only copy of
 * acknowledged records. Only an operator deletes them. Used on the node's event loop.
 */
public interface KeptCopies {
  /** For a node without durable storage, which has nothing to keep. */
  KeptCopies NONE =
      new KeptCopies() {
        @Override
        public void createCopy(long incarnation, Consumer<@Nullable IOException> onComplete) {
          onComplete.accept(null);
        }

        @Override
        public List<String> listPaths() {
          return List.of();
        }
      };

  /**
   * Durably copies the store, whose last start was {@code incarnation}, unless that copy exists.
   * The store must not write until {@code onComplete} runs.
   */
  void createCopy(long incarnation, Consumer<@Nullable IOException> onComplete);

  List<String> listPaths();
}
