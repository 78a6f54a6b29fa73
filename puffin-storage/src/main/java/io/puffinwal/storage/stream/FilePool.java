package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Supplies data files. Overwriting is faster than filling a sparse file, so released files are
 * renamed and reused without being erased, and new ones are preallocated when that costs nothing.
 */
public final class FilePool {
  private static final String FREE_PREFIX = "free-";

  private record Request(String fileName, boolean isPreallocationAllowed, Runnable onReady) {}

  private final Disk disk;
  private final FailureLatch latch;
  private final int fileBytes;
  private final ArrayDeque<String> freeFiles = new ArrayDeque<>();
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private int pendingReleaseCount;
  private long releaseCount;
  private boolean isDeleting;
  private boolean isPreallocating;

  FilePool(Disk disk, FailureLatch latch, int fileBytes, List<String> fileNames) {
    this.disk = disk;
    this.latch = latch;
    this.fileBytes = fileBytes;
    fileNames.stream().filter(name -> name.startsWith(FREE_PREFIX)).forEach(freeFiles::add);
  }

  /** Returns a counter that changes before the content of any released file can change. */
  public long getReleaseCount() {
    return releaseCount;
  }

  /** Starts to delete one free file if their total size exceeds {@code maxFreeBytes}. */
  public void deleteExcessFile(long maxFreeBytes) {
    if (!isDeleting && (long) freeFiles.size() * fileBytes > maxFreeBytes) {
      isDeleting = true;
      disk.deleteFile(freeFiles.removeLast(), latch.createCompletion(() -> isDeleting = false));
    }
  }

  void acquireFile(String fileName, boolean isPreallocationAllowed, Runnable onReady) {
    requests.add(new Request(fileName, isPreallocationAllowed, onReady));
    serveRequests();
  }

  void releaseFile(String fileName) {
    releaseCount++;
    pendingReleaseCount++;
    String freeName = FREE_PREFIX + fileName;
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
