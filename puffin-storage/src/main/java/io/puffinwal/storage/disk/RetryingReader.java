package io.puffinwal.storage.disk;

import java.io.IOException;
import java.util.List;

/**
 * Repeats failed reads, each by itself, so that neither a brief error nor a bad sector in a merged
 * request fails a readable range. All methods block.
 */
public final class RetryingReader {
  private static final int MAX_RETRY_COUNT = 2;

  private RetryingReader() {}

  /** Performs {@code reads}, and throws if one of them keeps failing. */
  public static void readFully(Disk disk, List<Disk.Read> reads) throws IOException {
    List<Disk.ReadFailure> failures = readRanges(disk, reads);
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

  /** Performs {@code reads}, and returns those that failed every attempt. */
  public static List<Disk.ReadFailure> readRanges(Disk disk, List<Disk.Read> reads) {
    List<Disk.ReadFailure> failures = reads.isEmpty() ? List.of() : disk.readBlocking(reads);
    for (int count = 0; count < MAX_RETRY_COUNT && !failures.isEmpty(); count++) {
      failures =
          failures.stream()
              .flatMap(failure -> disk.readBlocking(List.of(failure.read())).stream())
              .toList();
    }
    return failures;
  }
}
