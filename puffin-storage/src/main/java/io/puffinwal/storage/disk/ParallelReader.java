package io.puffinwal.storage.disk;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Performs blocking reads. The calling thread reads too, and other threads help only with small
 * requests, so one call keeps little more than {@link #MAX_OUTSTANDING_BYTES} in the device's
 * queue. Thread-safe.
 */
record ParallelReader(Executor threads, FileTable files) {
  private static final int MAX_OUTSTANDING_BYTES = 300 << 10;

  /** Returns the reads that failed. */
  List<Disk.ReadFailure> readRanges(List<Disk.Read> reads) {
    List<ReadGroup> groups = ReadGroup.groupReads(reads);
    if (groups.isEmpty()) {
      return List.of();
    }
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicInteger pendingCount = new AtomicInteger(groups.size());
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Runnable readGroups =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < groups.size(); ) {
            try {
              readGroup(groups.get(index));
            } catch (RuntimeException | Error e) {
              completion.completeExceptionally(e);
            }
            if (pendingCount.decrementAndGet() == 0) {
              completion.complete(null);
            }
          }
        };
    long meanCostBytes = groups.stream().mapToLong(ReadGroup::getCostBytes).sum() / groups.size();
    // A wakeup costs about as much CPU time as a request, so each thread gets at least two.
    long threadCount = Math.min(groups.size() / 2, MAX_OUTSTANDING_BYTES / meanCostBytes);
    for (long count = 1; count < threadCount; count++) {
      threads.execute(readGroups);
    }
    readGroups.run();
    completion.join();
    return ReadGroup.listFailures(groups);
  }

  private void readGroup(ReadGroup group) {
    try {
      group.readFrom(files.getChannel(group.getFileName()));
    } catch (IOException e) {
      group.setFailure(e);
    }
  }
}
