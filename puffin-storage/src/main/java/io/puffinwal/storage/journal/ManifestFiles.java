package io.puffinwal.storage.journal;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.stream.FailureLatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The two copies of the manifest. They are overwritten one after the other, the one in use last,
 * and files are released only after both. So either copy alone opens the directory.
 */
public final class ManifestFiles {
  public static final List<String> FILE_NAMES = List.of("manifest-a", "manifest-b");

  private record Copy(String fileName, Manifest manifest) {}

  private final Disk disk;
  private final List<Copy> intactCopies;
  private final List<String> missingFiles;
  private final List<String> writeOrder;
  private Manifest manifest;

  private ManifestFiles(Disk disk, List<Copy> intactCopies, List<String> missingFiles) {
    this.disk = disk;
    this.intactCopies = intactCopies;
    this.missingFiles = missingFiles;
    Copy newest = intactCopies.getLast();
    manifest = newest.manifest();
    writeOrder =
        newest.fileName().equals(FILE_NAMES.getLast()) ? FILE_NAMES : FILE_NAMES.reversed();
  }

  /** Creates both copies. Blocks. */
  public static void create(Disk disk, Manifest manifest) throws IOException {
    for (String fileName : FILE_NAMES) {
      disk.createFileBlocking(fileName, manifest.encode());
    }
  }

  /** Reads both copies; {@code fileNames} lists the directory. Blocks. */
  public static ManifestFiles read(Disk disk, List<String> fileNames) throws IOException {
    List<Copy> copies = new ArrayList<>();
    List<String> missingFiles = new ArrayList<>();
    for (String fileName : FILE_NAMES) {
      if (!fileNames.contains(fileName)) {
        missingFiles.add(fileName);
        continue;
      }
      disk.syncFileBlocking(fileName);
      byte[] bytes = new byte[Manifest.SIZE_BYTES];
      disk.readBlocking(List.of(new Disk.Read(fileName, 0, bytes.length, bytes, 0)));
      try {
        copies.add(new Copy(fileName, Manifest.decode(bytes)));
      } catch (MalformedDataException expected) {
        // The other copy is sufficient, and the next checkpoint rewrites this one.
      } catch (Manifest.UnsupportedFormatException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    if (copies.isEmpty()) {
      throw new IOException(
          "Data directory has no intact manifest: files=%s. Format an empty directory for the node."
              .formatted(FILE_NAMES));
    }
    copies.sort(Comparator.comparingLong(copy -> copy.manifest().checkpoint().endOffset()));
    return new ManifestFiles(disk, copies, missingFiles);
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Returns true if one copy was damaged or missing when the directory was opened. */
  public boolean hasDamagedCopy() {
    return intactCopies.size() < FILE_NAMES.size();
  }

  /** Records {@code checkpoint} in both copies. */
  public void writeCheckpoint(
      Manifest.Checkpoint checkpoint, FailureLatch latch, Runnable onDurable) {
    manifest = manifest.withCheckpoint(checkpoint);
    writeCopy(
        writeOrder.getFirst(), latch, () -> writeCopy(writeOrder.getLast(), latch, onDurable));
  }

  private void writeCopy(String fileName, FailureLatch latch, Runnable onDurable) {
    if (missingFiles.remove(fileName)) {
      disk.createFile(
          fileName,
          Manifest.SIZE_BYTES,
          false,
          latch.createCompletion(() -> writeCopy(fileName, latch, onDurable)));
      return;
    }
    ByteBuffer[] content = {disk.allocateBuffer(Manifest.SIZE_BYTES).put(manifest.encode()).flip()};
    disk.write(fileName, 0, content, Disk.IoClass.MAINTENANCE, latch.createCompletion(onDurable));
  }
}
