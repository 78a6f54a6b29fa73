package io.puffinwal.storage.journal;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.stream.FailureLatch;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/**
 * The two copies of the manifest. Files are released, and a start's first batch is written, only
 * after both are durable. So either copy alone opens the directory.
 */
public final class ManifestFiles {
  public static final List<String> FILE_NAMES = List.of("manifest-a", "manifest-b");

  private static final Comparator<Manifest> AGE_ORDER =
      Comparator.<Manifest>comparingInt(copy -> copy.start().count())
          .thenComparingLong(copy -> copy.checkpoint().endOffset());

  private final MirroredFiles<Manifest> files;
  private Manifest manifest;

  /** Reads both copies. Blocks. */
  public ManifestFiles(Disk disk) throws IOException {
    try {
      files =
          new MirroredFiles<>(disk, FILE_NAMES, Manifest.SIZE_BYTES, Manifest::decode, AGE_ORDER);
    } catch (Manifest.UnsupportedFormatException e) {
      throw new IOException(e.getMessage(), e);
    }
    List<Manifest> copies = files.getIntactValues();
    if (copies.isEmpty()) {
      throw new IOException(
          "Data directory has no intact manifest: files=%s. Format an empty directory for the node."
              .formatted(FILE_NAMES));
    }
    manifest = copies.getLast();
    if (copies.getFirst().salt() != manifest.salt()) {
      throw new IOException(
          "The manifests belong to different data directories: files=%s. Remove the one that was copied here."
              .formatted(FILE_NAMES));
    }
  }

  /** Creates both copies. Blocks. */
  public static void create(Disk disk, Manifest manifest) throws IOException {
    for (String fileName : FILE_NAMES) {
      disk.createFileBlocking(fileName, manifest.encode());
    }
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Returns true if one copy was damaged, unreadable or missing when the directory was opened. */
  public boolean hasDamagedCopy() {
    return files.getIntactValues().size() < FILE_NAMES.size();
  }

  /** Records {@code start} in both copies. */
  public void writeStart(Manifest.Start start, FailureLatch latch, Runnable onDurable) {
    manifest = manifest.withStart(start);
    files.writeContent(manifest.encode(), latch, onDurable);
  }

  /** Records {@code checkpoint} in both copies. */
  public void writeCheckpoint(
      Manifest.Checkpoint checkpoint, FailureLatch latch, Runnable onDurable) {
    manifest = manifest.withCheckpoint(checkpoint);
    files.writeContent(manifest.encode(), latch, onDurable);
  }
}
