package io.puffinwal.simulation.fault;

import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Changes the content of a node's files, without knowledge of their format. */
final class FileDamage {
  private record Block(String fileName, int offset) {}

  private final SimulatedNode node;
  private final MemoryDisk disk;
  private final Scheduler scheduler;
  private final RandomSource random;
  private final int blockBytes;
  private final Map<String, byte[]> backup = new TreeMap<>();

  FileDamage(SimulatedCluster cluster, SimulatedNode node, RandomSource random) {
    this.node = node;
    this.random = random;
    disk = node.getDisk();
    scheduler = cluster.getScheduler();
    blockBytes = cluster.getSettings().blockBytes();
  }

  /** Copies all files, for the methods that compare with or restore their earlier content. */
  void createBackup() {
    disk.listFiles().forEach(fileName -> backup.put(fileName, disk.getContent(fileName).clone()));
  }

  void flipBit() {
    pickFile()
        .ifPresent(
            fileName ->
                node.flipBit(
                    fileName, pickWrittenOffset(disk.getContent(fileName)), random.nextInt(8)));
  }

  void makeRangeUnreadable() {
    pickFile().ifPresent(this::makeRangeUnreadable);
  }

  private void makeRangeUnreadable(String fileName) {
    int offset = pickWrittenOffset(disk.getContent(fileName)) & -blockBytes;
    long length = blockBytes * random.drawLogUniform(1, 512);
    scheduler.writeTrace(node, "cannot read", length, "bytes of", fileName, "at", offset);
    disk.setUnreadable(fileName, offset, length);
  }

  /** Deletes all files, or deletes, truncates or replaces one. */
  void unlinkFiles() {
    node.getDiskCondition().markChangedFiles();
    if (random.drawChance(0.1)) {
      scheduler.writeTrace(node, "has all files deleted");
      disk.listFiles().forEach(disk::deleteFile);
    } else {
      pickFile().ifPresent(this::unlinkFile);
    }
  }

  private void unlinkFile(String fileName) {
    byte[] content = disk.getContent(fileName);
    switch (random.nextInt(4)) {
      case 0 -> {
        int sizeBytes = random.pickInt(0, pickWrittenOffset(content));
        scheduler.writeTrace(node, "has", fileName, "truncated to", sizeBytes);
        disk.truncateFile(fileName, sizeBytes);
      }
      case 1 -> {
        scheduler.writeTrace(node, "has", fileName, "replaced by a copy");
        disk.replaceFile(fileName, content);
      }
      default -> {
        scheduler.writeTrace(node, "has", fileName, "deleted");
        disk.deleteFile(fileName);
      }
    }
  }

  /** Overwrites consecutive blocks with zeros, or with as many blocks from a random offset. */
  void overwriteBlocks() {
    pickFile().ifPresent(this::overwriteBlocks);
  }

  private void overwriteBlocks(String fileName) {
    byte[] content = disk.getContent(fileName);
    byte[] source =
        random.nextBoolean() ? new byte[content.length] : disk.getContent(pickFile().orElseThrow());
    int offset = pickWrittenOffset(content) & -blockBytes;
    int sourceOffset = pickWrittenOffset(source) & -blockBytes;
    int maxBytes = Math.min(content.length - offset, source.length - sourceOffset);
    int length = (int) Math.min(maxBytes, blockBytes * random.drawLogUniform(1, 64));
    scheduler.writeTrace(node, "has", length, "bytes of", fileName, "overwritten at", offset);
    node.getDiskCondition().markLatentDamage();
    System.arraycopy(source, sourceOffset, content, offset, length);
  }

  /** Restores one block that has changed since the backup. */
  void restoreBlock() {
    List<Block> blocks = listChangedBlocks();
    if (!blocks.isEmpty()) {
      restoreBlock(random.pickElement(blocks));
    }
  }

  private void restoreBlock(Block block) {
    scheduler.writeTrace(node, "loses its writes to", block);
    node.getDiskCondition().markLatentDamage();
    System.arraycopy(
        getBackup(block), block.offset, disk.getContent(block.fileName), block.offset, blockBytes);
  }

  /** Restores a random subset of the files that still exist. */
  void restoreFiles() {
    // If the subset has every changed file, this is a rollback of the whole disk.
    node.getDiskCondition().markDamaged();
    backup.keySet().removeIf(fileName -> random.nextBoolean());
    listChangedBlocks().forEach(this::restoreBlock);
  }

  /** Flips a bit in the last journal block that has changed since the backup, if there is one. */
  void damageLastJournalWrite() {
    List<Block> blocks = listChangedBlocks();
    blocks.removeIf(block -> !block.fileName.startsWith("journal"));
    if (!blocks.isEmpty()) {
      Block block = blocks.getLast();
      node.flipBit(block.fileName, block.offset + findChangedByte(block), random.nextInt(8));
    }
  }

  private List<Block> listChangedBlocks() {
    List<Block> blocks = new ArrayList<>();
    for (String fileName : disk.listFiles()) {
      int length =
          Math.min(
              disk.getContent(fileName).length, backup.getOrDefault(fileName, new byte[0]).length);
      for (int offset = 0; offset + blockBytes <= length; offset += blockBytes) {
        Block block = new Block(fileName, offset);
        if (findChangedByte(block) >= 0) {
          blocks.add(block);
        }
      }
    }
    return blocks;
  }

  /** Returns the offset in {@code block} of the first difference from the backup, or -1. */
  private int findChangedByte(Block block) {
    int end = block.offset + blockBytes;
    return Arrays.mismatch(
        getBackup(block), block.offset, end, disk.getContent(block.fileName), block.offset, end);
  }

  private byte[] getBackup(Block block) {
    return Objects.requireNonNull(backup.get(block.fileName));
  }

  /** Returns the name of a random file that is not empty. */
  private Optional<String> pickFile() {
    List<String> fileNames =
        disk.listFiles().stream().filter(name -> disk.getContent(name).length > 0).toList();
    return fileNames.isEmpty() ? Optional.empty() : Optional.of(random.pickElement(fileNames));
  }

  /** Returns the offset of a nonzero byte, or of any byte if a few attempts find none. */
  private int pickWrittenOffset(byte[] content) {
    int offset = random.nextInt(content.length);
    for (int attempt = 0; attempt < 8 && content[offset] == 0; attempt++) {
      offset = random.nextInt(content.length);
    }
    return offset;
  }
}
