package io.puffinwal.storage.stream;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/** Finds replaced data files at a start, with one block read per file. */
public final class FingerprintCheck {
  private static final int REQUEST_BLOCK_COUNT = 256;

  private FingerprintCheck() {}

  /**
   * Sets the fingerprints of all files below {@code endOffset}. Blocks.
   *
   * @return the numbers of the files that are not known to match their {@code recorded} fingerprint
   */
  public static LongSet verifyFiles(
      Disk disk, StreamFiles files, List<Fingerprint> recorded, long endOffset) {
    long fileBytes = files.getFileBytes();
    List<Fingerprint> expected =
        recorded.stream()
            .filter(
                entry ->
                    entry.stream() == files.getId()
                        && files.isComplete(entry.blockOffset() / fileBytes))
            .toList();
    Set<Long> blockOffsets = new TreeSet<>();
    expected.forEach(entry -> blockOffsets.add(entry.blockOffset()));
    for (long number : files.getFileNumbers().toLongArray()) {
      if (number * fileBytes < endOffset) {
        long blockOffset = Math.min((number + 1) * fileBytes, endOffset) - disk.getBlockBytes();
        // Checkpoints must list a truncated or unreadable file too, or no start would miss it.
        files.setFingerprint(new Fingerprint(files.getId(), blockOffset, 0));
        if (files.isComplete(number)) {
          blockOffsets.add(blockOffset);
        }
      }
    }
    Set<Fingerprint> actual = new LinkedHashSet<>();
    blockOffsets.stream()
        .gather(Gatherers.windowFixed(REQUEST_BLOCK_COUNT))
        .forEachOrdered(offsets -> actual.addAll(readFingerprints(disk, files, offsets)));
    // A file whose last block is unreadable or zero keeps its recorded fingerprint.
    int zeroBlockCrc = Fingerprint.computeZeroBlockCrc(disk.getBlockBytes());
    actual.forEach(files::setFingerprint);
    expected.forEach(files::setFingerprint);
    actual.stream().filter(entry -> entry.crc() != zeroBlockCrc).forEach(files::setFingerprint);
    return LongOpenHashSet.toSet(
        expected.stream()
            .filter(entry -> !actual.contains(entry))
            .mapToLong(entry -> entry.blockOffset() / fileBytes));
  }

  /** Omits unreadable blocks. */
  private static List<Fingerprint> readFingerprints(
      Disk disk, StreamFiles files, List<Long> blockOffsets) {
    int blockBytes = disk.getBlockBytes();
    byte[] content = new byte[blockOffsets.size() * blockBytes];
    List<Disk.Read> reads = new ArrayList<>();
    for (int index = 0; index < blockOffsets.size(); index++) {
      files.addReads(blockOffsets.get(index), blockBytes, content, index * blockBytes, reads);
    }
    BitSet failedIndexes = new BitSet();
    RetryingReader.readRanges(disk, reads)
        .forEach(failure -> failedIndexes.set(failure.read().destinationOffset() / blockBytes));
    List<Fingerprint> fingerprints = new ArrayList<>();
    for (int index = 0; index < blockOffsets.size(); index++) {
      if (!failedIndexes.get(index)) {
        int crc =
            Wire.computeCrc32c(Unpooled.wrappedBuffer(content), index * blockBytes, blockBytes);
        fingerprints.add(new Fingerprint(files.getId(), blockOffsets.get(index), crc));
      }
    }
    return fingerprints;
  }
}
