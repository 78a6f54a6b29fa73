package io.puffinwal.ownership;

import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * One request to a log, for {@link OwnerGroup#submitRequest}.
 *
 * @param <S> the state of the log
 * @param <T> the response
 */
@FunctionalInterface
public interface RequestHandler<S extends LogState, T extends @Nullable Object> {
  /**
   * Reads {@code state}, appends to {@code log}, or both. It must not block. The state has every
   * committed record, but not those of requests whose appends are still pending. Whatever it throws
   * fails only this request.
   *
   * <p>Append only through {@code log}, which tracks whether this request may have taken effect.
   * Separate appends are not atomic; use {@link OwnedLog#appendBatch} for that.
   */
  CompletionStage<T> handleRequest(S state, OwnedLog log);
}
