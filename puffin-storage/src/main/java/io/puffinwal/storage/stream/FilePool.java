package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Supplies data files. Overwriting is faster than filling a sparse file, so released files are
 * renamed and reused without being erased, and new ones are preallocated when that costs nothing.
 */
public final class FilePool {
  public static final String FREE_PREFIX = "free-";

  private record Request(String fileName, boolean isPreallocationAllowed, Runnable onReady) {}

  private final Disk disk;
  private final FailureLatch latch;
  private final int fileBytes;
  private final ArrayDeque<String> freeFiles = new ArrayDeque<>();
  private final ArrayDeque<String> defectiveFreeFiles = new ArrayDeque<>();
  private final ArrayDeque<Request> requests = new ArrayDeque<>();

  /** Files that are deleted when they are released. */
  private final Set<String> defectiveFiles = new TreeSet<>();

  private int pendingReleaseCount;
  private long releaseCount;
  private boolean isDeleting;
  private boolean isPreallocating;

  FilePool(Disk disk, FailureLatch latch, int fileBytes, Map<String, Long> fileSizes) {
    this.disk = disk;
    this.latch = latch;
    this.fileBytes = fileBytes;
    fileSizes.forEach(
        (fileName, sizeBytes) -> {
          if (fileName.startsWith(FREE_PREFIX)) {
            (sizeBytes == fileBytes ? freeFiles : defectiveFreeFiles).add(fileName);
          } else if (sizeBytes != fileBytes) {
            defectiveFiles.add(fileName);
          }
        });
  }

  /** Prevents the reuse of a file: a start reads prepared files, and would fail at a bad sector. */
  public void markDefective(String fileName) {
    defectiveFiles.add(fileName);
  }

  /** Returns a counter that changes before the content of any released file can change. */
  public long getReleaseCount() {
    return releaseCount;
  }

  /**
   * Starts to delete one free file if it is defective or their total size exceeds {@code
   * maxFreeBytes}.
   */
  public void deleteExcessFile(long maxFreeBytes) {
    boolean hasExcess = (long) freeFiles.size() * fileBytes > maxFreeBytes;
    if (!isDeleting && (hasExcess || !defectiveFreeFiles.isEmpty())) {
      isDeleting = true;
      String fileName =
          (defectiveFreeFiles.isEmpty() ? freeFiles : defectiveFreeFiles).removeLast();
      disk.deleteFile(fileName, latch.createCompletion(() -> isDeleting = false));
    }
  }

  void acquireFile(String fileName, boolean isPreallocationAllowed, Runnable onReady) {
    requests.add(new Request(fileName, isPreallocationAllowed, onReady));
    serveRequests();
  }

  void releaseFile(String fileName) {
    releaseCount++;
    if (defectiveFiles.remove(fileName)) {
      defectiveFreeFiles.add(fileName);
      return;
    }
    pendingReleaseCount++;
    String freeName = FREE_PREFIX + fileName;
    defectiveFreeFiles.remove(freeName);
    disk.renameFile(
        fileName,
        freeName,
        latch.createCompletion(
            () -> {
              pendingReleaseCount--;
              if (!freeFiles.contains(freeName)) {
                freeFiles.add(freeName);
              }
              serveRequests();
            }));
  }

  private void serveRequests() {
    while (!requests.isEmpty() && (!freeFiles.isEmpty() || pendingReleaseCount == 0)) {
      Request request = requests.remove();
      Disk.Completion completion = latch.createCompletion(request.onReady());
      if (!freeFiles.isEmpty()) {
        disk.renameFile(freeFiles.remove(), request.fileName(), completion);
      } else if (!request.isPreallocationAllowed() || isPreallocating) {
        // Slower writes to a sparse file are better than waiting for preallocation to catch up.
        disk.createFile(request.fileName(), fileBytes, false, completion);
      } else {
        isPreallocating = true;
        disk.createFile(
            request.fileName(),
            fileBytes,
            true,
            failure -> {
              isPreallocating = false;
              completion.complete(failure);
            });
      }
    }
  }
}
