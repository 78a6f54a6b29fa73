package io.puffinwal.storage.engine;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.disk.FileDisk;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Blocking operations on a store in the file system. Each fails if the directory is in use. */
public final class DataDirectory {

  private DataDirectory() {}

  public static boolean isFormatted(Path directory) {
    return Stream.concat(ManifestFiles.FILE_NAMES.stream(), NodeMetadataFiles.FILE_NAMES.stream())
        .anyMatch(name -> Files.exists(directory.resolve(name)));
  }

  /** Formats {@code directory}, which must be empty or absent. Allocates no data file. */
  public static void format(Path directory, UUID clusterId, String nodeId, StoreSettings settings)
      throws IOException {
    createDurableDirectory(directory.toAbsolutePath());
    try (FileDisk disk = FileDisk.open(directory, Runnable::run)) {
      JournalStore.format(disk, clusterId, nodeId, settings, new SecureRandom());
    }
    OwnerOnlyFiles.restrictTree(directory);
  }

  /** Restricts {@code directory} to its owner, and calls {@link JournalStore#open}. */
  public static JournalStore open(Path directory, EventLoop loop, StoreSettings settings)
      throws IOException {
    requireFormatted(directory);
    OwnerOnlyFiles.restrictTree(directory);
    return JournalStore.open(FileDisk.open(directory, loop), loop, settings);
  }

  /** Verifies the checksums of all state, index nodes and records. */
  public static InspectionReport inspect(Path directory) throws IOException {
    requireFormatted(directory);
    try (FileDisk disk = FileDisk.openReadOnly(directory)) {
      return Inspector.inspectDisk(disk);
    }
  }

  /** Returns the id of the node that {@code directory} was formatted for. */
  public static String readNodeId(Path directory) throws IOException {
    try (FileDisk disk = FileDisk.openWithoutLock(directory)) {
      return new ManifestFiles(new RetryingReader(disk)).getManifest().nodeId();
    }
  }

  /** Returns the format of {@code directory}, which a running node may have locked. */
  public static int readFormatVersion(Path directory) throws IOException {
    try (FileDisk disk = FileDisk.openWithoutLock(directory)) {
      return new ManifestFiles(new RetryingReader(disk)).getManifest().formatVersion();
    }
  }

  /**
   * Returns how many data files a store with {@code settings} may keep open. Formatting has fixed
   * their size, and a directory may exceed a capacity that was lowered since.
   */
  public static long countMaxFiles(Path directory, StoreSettings settings) throws IOException {
    if (!isFormatted(directory)) {
      return settings.capacityBytes() / settings.fileBytes();
    }
    try (FileDisk disk = FileDisk.openWithoutLock(directory)) {
      int fileBytes = new ManifestFiles(new RetryingReader(disk)).getManifest().fileBytes();
      long totalBytes = disk.listFiles().values().stream().mapToLong(Long::longValue).sum();
      return Math.max(settings.capacityBytes(), totalBytes) / fileBytes;
    }
  }

  /** Returns the value of {@link JournalStore#getNodeMetadata} without replaying the journal. */
  public static byte[] readNodeMetadata(Path directory) throws IOException {
    try (FileDisk disk = FileDisk.openWithoutLock(directory)) {
      RetryingReader reader = new RetryingReader(disk);
      return new NodeMetadataFiles(reader, new ManifestFiles(reader)).getValue();
    }
  }

  /** Opens {@code directory} read-only, and locks it until the result is closed. */
  public static OfflineStore openOffline(Path directory) throws IOException {
    requireFormatted(directory);
    FileDisk disk = FileDisk.openReadOnly(directory);
    try {
      return new OfflineStore(disk);
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  private static void requireFormatted(Path directory) throws IOException {
    if (!isFormatted(directory)) {
      throw new IOException(
          "Data directory is not formatted: path=%s. Check the path and its mount, or format it."
              .formatted(directory));
    }
  }

  private static void createDurableDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurableDirectory(parent);
      Files.createDirectories(directory);
      FileDisk.syncDirectory(parent);
    }
  }
}
