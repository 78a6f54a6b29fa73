package io.puffinwal.storage.journal;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.stream.FailureLatch;
import io.puffinwal.storage.stream.Fingerprint;
import io.puffinwal.storage.stream.StreamFiles;
import io.puffinwal.storage.stream.StreamId;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The two copies of the manifest. Files are released, and a start's first batch is written, only
 * after both are durable. So either copy alone opens the directory. If neither is intact, the
 * manifest is rebuilt from the node metadata and the last checkpoint in the journal.
 */
public final class ManifestFiles {
  public static final List<String> FILE_NAMES = List.of("manifest-a", "manifest-b");

  private static final Comparator<Manifest> AGE_ORDER =
      Comparator.<Manifest>comparingInt(copy -> copy.start().count())
          .thenComparingLong(copy -> copy.checkpoint().endOffset());

  private final MirroredFiles<Manifest> files;
  private Manifest manifest;

  /** Reads both copies. Blocks. */
  public ManifestFiles(RetryingReader reader) throws IOException {
    MirroredFiles<Manifest> allFiles = readCopies(reader, _ -> true);
    if (haveOneSalt(allFiles.getIntactValues())) {
      files = allFiles;
    } else {
      // The node metadata shows which manifest was copied here from another directory.
      List<Manifest> references = NodeMetadataFiles.readManifests(reader);
      files =
          readCopies(
              reader,
              copy -> references.stream().allMatch(reference -> reference.salt() == copy.salt()));
    }
    List<Manifest> copies =
        isRebuilt() ? NodeMetadataFiles.readManifests(reader) : files.getIntactValues();
    if (copies.isEmpty()) {
      throw new IOException(
          "Data directory has no intact manifest: files=%s and %s. Format an empty directory for the node."
              .formatted(FILE_NAMES, NodeMetadataFiles.FILE_NAMES));
    }
    manifest = copies.getLast();
    if (!haveOneSalt(copies)) {
      throw new IOException(
          "The manifests belong to different data directories: files=%s. Remove the one that was copied here."
              .formatted(FILE_NAMES));
    }
    if (isRebuilt()) {
      findLastCheckpoint(reader);
    }
  }

  private static boolean haveOneSalt(List<Manifest> copies) {
    return copies.stream().map(Manifest::salt).distinct().count() <= 1;
  }

  private static MirroredFiles<Manifest> readCopies(
      RetryingReader reader, Predicate<Manifest> isOwnCopy) throws IOException {
    Function<byte[], Manifest> decoder =
        content -> {
          Manifest copy = Manifest.decode(content);
          if (!isOwnCopy.test(copy)) {
            throw new MalformedDataException("Manifest belongs to another data directory");
          }
          return copy;
        };
    try {
      return new MirroredFiles<>(reader, FILE_NAMES, Manifest.SIZE_BYTES, decoder, AGE_ORDER);
    } catch (Manifest.UnsupportedFormatException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** An earlier checkpoint would lack the relocations of records whose files were released. */
  private void findLastCheckpoint(RetryingReader reader) throws IOException {
    var journalFiles =
        new StreamFiles(StreamId.JOURNAL, manifest.fileBytes(), reader.disk().listFiles());
    var _ =
        new JournalScanner(reader, journalFiles, manifest)
            .replayEntries(
                new JournalEntries.Handler() {
                  @Override
                  public void handleCheckpoint(
                      Manifest.Checkpoint checkpoint, List<Fingerprint> fingerprints) {
                    manifest = manifest.withCheckpoint(checkpoint);
                  }
                },
                List.of());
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

  /** Returns the other intact copy if it has the same start, but another checkpoint. */
  public Optional<Manifest> findDivergentCopy() {
    return files.getIntactValues().stream()
        .filter(
            copy ->
                copy.start().count() == manifest.start().count()
                    && !copy.checkpoint().equals(manifest.checkpoint()))
        .findFirst();
  }

  /** Makes {@code copy} the manifest, which the next write then stores in both files. */
  public void selectCopy(Manifest copy) {
    manifest = copy;
  }

  /** Returns the number of copies that were intact when the directory was opened. */
  public int getIntactCopyCount() {
    return files.getIntactValues().size();
  }

  /**
   * Returns true if no copy was intact. The last start, and what it superseded, is then unknown.
   */
  public boolean isRebuilt() {
    return getIntactCopyCount() == 0;
  }

  /** Records {@code start} in both copies. */
  public void writeStart(Manifest.Start start, FailureLatch latch, Runnable onDurable) {
    manifest = manifest.withStart(start);
    files.writeContent(manifest.encode(), latch, onDurable);
  }

  /**
   * Records {@code checkpoint} in both copies. It must include the findings of {@code progress}.
   */
  public void writeCheckpoint(
      Manifest.Checkpoint checkpoint,
      ScrubProgress progress,
      FailureLatch latch,
      Runnable onDurable) {
    manifest = manifest.withCheckpoint(checkpoint).withScrubProgress(progress);
    files.writeContent(manifest.encode(), latch, onDurable);
  }
}
