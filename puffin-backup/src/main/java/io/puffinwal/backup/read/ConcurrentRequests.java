package io.puffinwal.backup.read;

import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Overlaps blocking requests on the store's executor, because it answers each one slowly. */
public final class ConcurrentRequests {
  /** The number of shards whose requests overlap. */
  public static final int SHARD_CONCURRENCY = 16;

  /** A function that may send requests. */
  public interface Request<T, R> {
    R runRequest(T input) throws IOException;
  }

  private ConcurrentRequests() {}

  /** Returns the results in the order of {@code inputs}, or throws the first failure. */
  public static <T, R> List<R> mapAll(
      ObjectStore store, Collection<T> inputs, int concurrency, Request<T, R> request)
      throws IOException {
    List<Future<R>> futures = new ArrayList<>();
    List<R> results = new ArrayList<>();
    for (T input : inputs) {
      if (futures.size() - results.size() == concurrency) {
        results.add(waitForResult(futures.get(results.size())));
      }
      futures.add(startRequest(store, () -> request.runRequest(input)));
    }
    while (results.size() < futures.size()) {
      results.add(waitForResult(futures.get(results.size())));
    }
    return results;
  }

  static <R> Future<R> startRequest(ObjectStore store, Callable<R> request) {
    var task = new FutureTask<>(request);
    store.getExecutor().execute(task);
    return task;
  }

  static <R> R waitForResult(Future<R> request) throws IOException {
    try {
      return request.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
