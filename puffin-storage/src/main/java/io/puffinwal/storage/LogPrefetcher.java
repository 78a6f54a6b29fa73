package io.puffinwal.storage;

import java.util.List;

/**
 * Loads several logs into the CPU cache. Appended bytes evict all logs within milliseconds, and
 * using one follows a chain of dependent cache misses. Each loop here reads one link of every log's
 * chain, so the CPU overlaps the misses. It changes no log. Not thread-safe. See
 * journal/append-loop.md.
 */
public final class LogPrefetcher {
  /** Keeps the compiler from eliminating the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** Loads only the objects of {@code logs}. */
  public void prefetchFields(List<? extends StoredLog> logs) {
    long sum = 0;
    for (int index = 0; index < logs.size(); index++) {
      sum += logs.get(index).prefetchFields();
    }
    loadedSum += sum;
  }

  /** Loads the state, id and index root of {@code logs}. */
  public void prefetchLogs(List<? extends StoredLog> logs) {
    prefetchFields(logs);
    long sum = 0;
    for (int index = 0; index < logs.size(); index++) {
      sum += logs.get(index).prefetchReferences();
    }
    for (int index = 0; index < logs.size(); index++) {
      sum += logs.get(index).prefetchIndex();
    }
    loadedSum += sum;
  }
}
