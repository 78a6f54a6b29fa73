package io.puffinwal.storage.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Repeats failed reads, each by itself, so that neither a brief error nor a bad sector in a merged
 * request fails a readable range. Not thread-safe.
 */
public final class RetryingReader {
  private static final int MAX_RETRY_COUNT = 2;

  private final BiConsumer<List<Disk.Read>, Consumer<List<Disk.ReadFailure>>> readOnce;

  private RetryingReader(BiConsumer<List<Disk.Read>, Consumer<List<Disk.ReadFailure>>> readOnce) {
    this.readOnce = readOnce;
  }

  /** Returns a reader whose completions run on the event loop. */
  public static RetryingReader createAsynchronous(Disk disk, Disk.IoClass ioClass) {
    return new RetryingReader((reads, completion) -> disk.read(reads, ioClass, completion));
  }

  /** Returns a reader whose completions run during the call. */
  public static RetryingReader createBlocking(Disk disk) {
    return new RetryingReader((reads, completion) -> completion.accept(disk.readBlocking(reads)));
  }

  /** Performs {@code reads}, and throws if one of them keeps failing. Blocks. */
  public static void readFully(Disk disk, List<Disk.Read> reads) throws IOException {
    List<Disk.ReadFailure> failures = new ArrayList<>();
    createBlocking(disk).readRanges(reads, failures::addAll);
    if (!failures.isEmpty()) {
      Disk.Read read = failures.getFirst().read();
      IOException cause = failures.getFirst().cause();
      throw new IOException(
          ("Data directory is unreadable: file=%s offset=%d length=%d cause=%s. "
                  + "Nothing was modified. Try again, and replace the disk if the error persists.")
              .formatted(read.fileName(), read.fileOffset(), read.length(), cause),
          cause);
    }
  }

  /** Performs {@code reads}, and passes those that failed every attempt to {@code completion}. */
  public void readRanges(List<Disk.Read> reads, Consumer<List<Disk.ReadFailure>> completion) {
    attemptReads(reads, MAX_RETRY_COUNT, completion);
  }

  private void attemptReads(
      List<Disk.Read> reads, int retryCount, Consumer<List<Disk.ReadFailure>> completion) {
    readOnce.accept(
        reads,
        failures -> {
          if (failures.isEmpty() || retryCount == 0) {
            completion.accept(failures);
            return;
          }
          List<List<Disk.ReadFailure>> results = new ArrayList<>();
          for (Disk.ReadFailure failure : failures) {
            attemptReads(
                List.of(failure.read()),
                retryCount - 1,
                result -> {
                  results.add(result);
                  if (results.size() == failures.size()) {
                    completion.accept(results.stream().flatMap(List::stream).toList());
                  }
                });
          }
        });
  }
}
