package io.puffinwal.client;

import org.jspecify.annotations.Nullable;

/**
 * Receives the outcomes of one writer's appends, in sequence order, on the {@linkplain
 * PuffinClientBuilder#setCallbackExecutor callback executor} or else on an I/O thread, which it
 * must not block. Anything that it throws, including an {@link Error}, is logged and otherwise
 * ignored.
 */
@FunctionalInterface
public interface AppendCallback {
  /**
   * Handles the outcome of the append at {@code sequence}, which for a batch is that of its first
   * record.
   *
   * @param failure null if the record is committed, otherwise an {@link AppendRejectedException} or
   *     an {@link OutcomeUnknownException}
   */
  void handleOutcome(long sequence, @Nullable PuffinException failure);
}
