package io.puffinwal.storage.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats failed reads, each by itself, so that neither a brief error nor a bad sector in a merged
 * request fails a readable range. All methods block.
 *
 * @param onUnreadableBlock if it is set, {@link #readFully} passes it each block that keeps
 *     failing, and reads zeros there instead of throwing
 */
public record RetryingReader(Disk disk, @Nullable Consumer<Disk.ReadFailure> onUnreadableBlock) {
  private static final int MAX_RETRY_COUNT = 2;

  public RetryingReader(Disk disk) {
    this(disk, null);
  }

  /** Performs {@code reads}, and throws if one of them keeps failing. */
  public void readFully(List<Disk.Read> reads) throws IOException {
    for (Disk.ReadFailure failure : readRanges(disk, reads)) {
      Disk.Read read = failure.read();
      if (onUnreadableBlock == null) {
        throw new IOException(
            ("Data directory is unreadable: file=%s offset=%d length=%d cause=%s. "
                    + "Nothing was modified. Try again, and replace the disk if the error persists.")
                .formatted(read.fileName(), read.fileOffset(), read.length(), failure.cause()),
            failure.cause());
      }
      for (Disk.ReadFailure blockFailure : readRanges(disk, splitIntoBlocks(read))) {
        Disk.Read block = blockFailure.read();
        int offset = block.destinationOffset();
        Arrays.fill(block.destination(), offset, offset + block.length(), (byte) 0);
        onUnreadableBlock.accept(blockFailure);
      }
    }
  }

  /** {@code read} starts at a block boundary. */
  private List<Disk.Read> splitIntoBlocks(Disk.Read read) {
    List<Disk.Read> blocks = new ArrayList<>();
    for (int offset = 0; offset < read.length(); offset += disk.getBlockBytes()) {
      blocks.add(
          new Disk.Read(
              read.fileName(),
              read.fileOffset() + offset,
              Math.min(disk.getBlockBytes(), read.length() - offset),
              read.destination(),
              read.destinationOffset() + offset));
    }
    return blocks;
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
