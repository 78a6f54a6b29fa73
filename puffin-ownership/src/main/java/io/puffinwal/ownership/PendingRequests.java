package io.puffinwal.ownership;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The unanswered requests of one log, with the age of each handler's future. Futures that never
 * complete would otherwise fill the log's limit for good. Not thread-safe.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Futures are keys by identity.
final class PendingRequests {
  private static final Long NOT_STARTED = Long.MAX_VALUE;

  /** The value of {@link #checkCount} at the call of each request's handler. */
  private final Map<CompletableFuture<?>, Long> startByResponse = new LinkedHashMap<>();

  private long checkCount;

  int getCount() {
    return startByResponse.size();
  }

  List<CompletableFuture<?>> listResponses() {
    return List.copyOf(startByResponse.keySet());
  }

  void addRequest(CompletableFuture<?> response) {
    startByResponse.put(response, NOT_STARTED);
  }

  void startRequest(CompletableFuture<?> response) {
    startByResponse.replace(response, checkCount);
  }

  void removeRequest(CompletableFuture<?> response) {
    startByResponse.remove(response);
  }

  /**
   * Counts one check, and removes the oldest requests beyond {@code retainedCount} whose handlers
   * were called more than {@code maxCheckCount} checks ago.
   *
   * @return the responses of the removed requests
   */
  List<CompletableFuture<?>> removeExpired(int maxCheckCount, int retainedCount) {
    checkCount++;
    List<CompletableFuture<?>> expired = new ArrayList<>();
    for (Map.Entry<CompletableFuture<?>, Long> request : startByResponse.entrySet()) {
      if (getCount() - expired.size() <= retainedCount
          || checkCount - request.getValue() <= maxCheckCount) {
        break;
      }
      expired.add(request.getKey());
    }
    expired.forEach(startByResponse::remove);
    return expired;
  }
}
