package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FilePool;
import io.puffinwal.storage.stream.StreamFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the space of every file that a store may write to, because format 1 and copy tools
 * leave sparse files. Unused files are deleted as far as the volume cannot hold them.
 */
final class StartupAllocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupAllocator.class);

  private final Disk disk;
  private final Recovery recovery;
  private final int fileBytes;
  private final List<String> requiredFiles = new ArrayList<>();
  private final ArrayDeque<String> unusedFiles = new ArrayDeque<>();

  /** The size of the manifest and metadata copies that the start must create. */
  private long missingBytes;

  StartupAllocator(Disk disk, Recovery recovery) {
    this.disk = disk;
    this.recovery = recovery;
    fileBytes = recovery.journalFiles().getFileBytes();
    addMirroredFiles(ManifestFiles.FILE_NAMES, Manifest.SIZE_BYTES);
    addMirroredFiles(NodeMetadataFiles.FILE_NAMES, NodeMetadataFiles.getReservedBytes(fileBytes));
    // Until the start is recorded, a replay requires every file that a torn write extends into.
    addStreamFiles(
        recovery.journalFiles(), recovery.scan().endOffset(), recovery.scan().hasTornWrite());
    addStreamFiles(recovery.archiveFiles(), recovery.getArchiveEndOffset(), false);
    recovery.fileSizes().keySet().stream()
        .filter(fileName -> fileName.startsWith(FilePool.FREE_PREFIX))
        .forEach(unusedFiles::add);
  }

  /** Removes the files that it deletes from the {@link Recovery}. Blocks. */
  void allocateFiles() throws IOException {
    for (String fileName : requiredFiles) {
      while (!tryAllocateFile(fileName)) {
        deleteUnusedFile();
      }
    }
    for (String fileName : List.copyOf(unusedFiles)) {
      if (!tryAllocateFile(fileName)) {
        deleteFile(fileName);
      }
    }
    while (disk.getUsableBytes() < missingBytes) {
      deleteUnusedFile();
    }
  }

  private void addMirroredFiles(List<String> fileNames, int sizeBytes) {
    for (String fileName : fileNames) {
      if (recovery.fileSizes().getOrDefault(fileName, 0L) < sizeBytes) {
        missingBytes += sizeBytes;
      } else {
        requiredFiles.add(fileName);
      }
    }
  }

  private void addStreamFiles(StreamFiles files, long endOffset, boolean areAllRequired) {
    for (long number : files.getFileNumbers().tailSet(endOffset / fileBytes).toLongArray()) {
      if (files.isComplete(number)) {
        boolean isRequired = areAllRequired || number == endOffset / fileBytes;
        (isRequired ? requiredFiles : unusedFiles).add(files.getId().getFileName(number));
      }
    }
  }

  private boolean tryAllocateFile(String fileName) {
    try {
      disk.allocateFileBlocking(fileName);
      return true;
    } catch (IOException e) {
      LOGGER.warn("Cannot allocate a file: file={} cause={}", fileName, e.getMessage());
      return false;
    }
  }

  private void deleteUnusedFile() throws IOException {
    if (unusedFiles.isEmpty()) {
      throw new IOException(
          ("File system has no space for the files that the node writes next: files=%s "
                  + "maxRequiredBytes=%d. No record was modified. Free that space, then start the node.")
              .formatted(
                  requiredFiles,
                  missingBytes
                      + requiredFiles.stream()
                          .mapToLong(name -> recovery.fileSizes().getOrDefault(name, 0L))
                          .sum()));
    }
    deleteFile(unusedFiles.getLast());
  }

  private void deleteFile(String fileName) throws IOException {
    disk.deleteFileBlocking(fileName);
    unusedFiles.remove(fileName);
    recovery.fileSizes().remove(fileName);
    for (StreamFiles files : List.of(recovery.journalFiles(), recovery.archiveFiles())) {
      long number = files.getId().parseFileNumber(fileName);
      if (number >= 0) {
        files.removeFile(number);
      }
    }
  }
}
