package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A store in a real directory on a real event loop, with blocking methods. */
final class FileStore implements LogStore.Listener, AutoCloseable {
  final JournalStore store;
  volatile boolean isDamageExpected;
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final NettyRuntime loop = NettyRuntime.start("store", null, this::handleFailure);
  private CompletableFuture<Void> durability = new CompletableFuture<>();

  FileStore(Path directory, StoreSettings settings) throws IOException {
    store = DataDirectory.open(directory, loop, settings);
    store.setListener(this);
  }

  /** Runs {@code writes} on the loop and waits until they are durable. */
  void changeStore(Consumer<JournalStore> writes) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          durability = result;
          writes.accept(store);
        });
    waitForResult(result);
  }

  RecordBatch readRecords(StoredLog log, long startIndex) {
    CompletableFuture<RecordBatch> result = new CompletableFuture<>();
    loop.execute(
        () ->
            store.readRecords(
                log,
                startIndex,
                Long.MAX_VALUE,
                Integer.MAX_VALUE,
                SchedulingGroup.BULK,
                new RequestScope(),
                records -> result.complete(records.copy())));
    return waitForResult(result);
  }

  /** Waits for {@link LogStore#verifyDisk}, and throws if the store fails. */
  void verifyDisk() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(() -> store.verifyDisk(() -> result.complete(null)));
    waitForResult(result);
  }

  /** Throws the store's failure once it occurs. */
  void waitForFailure() {
    waitForResult(failure);
  }

  private <T> T waitForResult(CompletableFuture<T> result) {
    CompletableFuture.anyOf(result, failure).orTimeout(2, TimeUnit.MINUTES).join();
    return result.join();
  }

  @Override
  public void handleDurable() {
    if (store.getDurableOffset() == store.getWriteOffset()) {
      durability.complete(null);
    }
  }

  @Override
  public void handleDamagedRecords(StoredLog log) {
    if (!isDamageExpected) {
      handleFailure(new AssertionError("Damaged records: id=" + log.getId()));
    }
  }

  @Override
  public void handleFailure(Throwable cause) {
    failure.completeExceptionally(cause);
  }

  @Override
  public void close() {
    loop.close();
    store.close();
  }
}
