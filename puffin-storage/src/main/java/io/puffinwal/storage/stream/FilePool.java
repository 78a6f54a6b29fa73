package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies data files. Overwriting is faster than a first write, so released files are renamed and
 * reused without being erased, and new ones are zero-filled when that costs nothing.
 *
 * <p>Every file has its space allocated, so only a creation or rename can fail for lack of space.
 * Nothing depends on that file yet, so the failure does not stop the store. Some free files are a
 * reserve, which is used only when no file can be created.
 */
public final class FilePool {
  public static final String FREE_PREFIX = "free-";

  private static final Logger LOGGER = LoggerFactory.getLogger(FilePool.class);

  private record Request(String fileName, boolean isPreallocationAllowed, Runnable onReady) {}

  private final Disk disk;
  private final FailureLatch latch;
  private final int fileBytes;
  private final ArrayDeque<String> freeFiles = new ArrayDeque<>();
  private final ArrayDeque<String> defectiveFreeFiles = new ArrayDeque<>();
  private final ArrayDeque<Request> requests = new ArrayDeque<>();

  /** Files that are deleted when they are released. */
  private final Set<String> defectiveFiles = new TreeSet<>();

  /** Data files in any state, including those that are being created or deleted. */
  private long fileCount;

  private long maxFileCount = Long.MAX_VALUE;
  private long reserveCount;
  private long nextFreeNumber;
  private boolean isCreationSuspended;
  private boolean isCreatingReserve;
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
          fileCount += isDataFile(fileName) ? 1 : 0;
          if (fileName.matches(FREE_PREFIX + "[0-9]{1,18}")) {
            long number = Long.parseLong(fileName.substring(FREE_PREFIX.length()));
            nextFreeNumber = Math.max(nextFreeNumber, number + 1);
          }
          if (fileName.startsWith(FREE_PREFIX)) {
            (sizeBytes == fileBytes ? freeFiles : defectiveFreeFiles).add(fileName);
          } else if (sizeBytes != fileBytes) {
            defectiveFiles.add(fileName);
          }
        });
  }

  public static boolean isDataFile(String fileName) {
    return fileName.startsWith(FREE_PREFIX) || StreamId.isStreamFile(fileName);
  }

  /** Returns the total size of the data files, free ones included. */
  public long getAllocatedBytes() {
    return fileCount * fileBytes;
  }

  /**
   * Returns true from a failed creation until the pool has created a file beyond its reserve, or
   * has reached its limit. Free blocks prove nothing, because inodes or a quota may be exhausted.
   */
  public boolean isCreationSuspended() {
    return isCreationSuspended;
  }

  /**
   * Allocates {@code reserveBytes} of free files, within a total of {@code maxBytes}. A request
   * exceeds that total only if no file is free, because a blocked journal could never release one.
   * Each call retries the creation of files if it is suspended.
   */
  public void setLimits(long maxBytes, long reserveBytes) {
    maxFileCount = maxBytes / fileBytes;
    reserveCount = Math.ceilDiv(reserveBytes, fileBytes);
    if (isCreationSuspended && !isCreatingReserve) {
      retryCreation();
    }
    serveRequests();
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
   * Returns the size of the free files beyond the reserve. It is negative if the reserve is
   * incomplete.
   */
  public long getSpareBytes() {
    return (freeFiles.size() - reserveCount) * fileBytes;
  }

  /**
   * Starts to delete a defective free file, or else a spare one if {@code isSpareUnneeded} or the
   * total is above its limit.
   */
  public void deleteExcessFile(boolean isSpareUnneeded) {
    boolean hasExcess = getSpareBytes() > 0 && (isSpareUnneeded || fileCount > maxFileCount);
    if (!isDeleting && (hasExcess || !defectiveFreeFiles.isEmpty())) {
      isDeleting = true;
      String fileName =
          (defectiveFreeFiles.isEmpty() ? freeFiles : defectiveFreeFiles).removeLast();
      disk.deleteFile(
          fileName,
          latch.createCompletion(
              () -> {
                isDeleting = false;
                fileCount--;
                serveRequests();
              }));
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
    String freeName = createFreeName();
    renameOrDeleteFile(
        fileName,
        freeName,
        isRenamed -> {
          pendingReleaseCount--;
          if (isRenamed) {
            freeFiles.add(freeName);
          }
          serveRequests();
        });
  }

  /** A stream can release one name twice, so a name derived from it could still be in use. */
  private String createFreeName() {
    return FREE_PREFIX + nextFreeNumber++;
  }

  /**
   * A rename fails on a full volume if the directory must grow. Deleting the unused file provides
   * that space. After any other failure the deletion fails too, which stops the store.
   */
  private void renameOrDeleteFile(String oldName, String newName, Consumer<Boolean> onComplete) {
    disk.renameFile(
        oldName,
        newName,
        failure -> {
          if (latch.isStopped()) {
            return;
          }
          if (failure == null) {
            onComplete.accept(true);
            return;
          }
          LOGGER.warn(
              "Cannot rename an unused data file; deleting it: file={} cause={}",
              oldName,
              failure.getMessage());
          disk.deleteFile(
              oldName,
              latch.createCompletion(
                  () -> {
                    fileCount--;
                    onComplete.accept(false);
                  }));
        });
  }

  private void serveRequests() {
    while (!requests.isEmpty()) {
      boolean isAtLimit = isCreationSuspended || fileCount >= maxFileCount;
      if (freeFiles.size() > (isAtLimit ? 0 : reserveCount)) {
        Request request = requests.remove();
        // Last in, first out, so the reserve's blocks are not written while other files exist.
        renameOrDeleteFile(
            freeFiles.removeLast(),
            request.fileName(),
            isRenamed -> {
              if (isRenamed) {
                request.onReady().run();
              } else {
                requests.addFirst(request);
                serveRequests();
              }
            });
      } else if (isAtLimit && (isDeleting || !defectiveFreeFiles.isEmpty())) {
        deleteExcessFile(false);
        return;
      } else if (pendingReleaseCount > 0
          || isCreationSuspended
          || (isAtLimit && isCreatingReserve)) {
        return;
      } else {
        createRequestedFile(requests.remove());
      }
    }
    replenishReserve();
  }

  private void createRequestedFile(Request request) {
    // Slower first writes are better than waiting for zero-filling to catch up.
    boolean isPreallocated = request.isPreallocationAllowed() && !isPreallocating;
    isPreallocating |= isPreallocated;
    createFile(
        request.fileName(),
        isPreallocated,
        failure -> {
          isPreallocating &= !isPreallocated;
          if (failure == null) {
            request.onReady().run();
          } else {
            requests.addFirst(request);
          }
        });
  }

  private void replenishReserve() {
    if (isCreatingReserve
        || isCreationSuspended
        || fileCount >= maxFileCount
        || freeFiles.size() + pendingReleaseCount >= reserveCount) {
      return;
    }
    createFreeFile(() -> {});
  }

  /** Appends may resume only with a complete reserve, because the next creation may fail again. */
  private void retryCreation() {
    if (fileCount >= maxFileCount) {
      isCreationSuspended = false;
      return;
    }
    createFreeFile(
        () -> {
          if (getSpareBytes() > 0) {
            isCreationSuspended = false;
          } else {
            retryCreation();
          }
        });
  }

  private void createFreeFile(Runnable onCreated) {
    isCreatingReserve = true;
    String fileName = createFreeName();
    createFile(
        fileName,
        false,
        failure -> {
          isCreatingReserve = false;
          if (failure == null) {
            freeFiles.addFirst(fileName);
            onCreated.run();
          }
        });
  }

  private void createFile(String fileName, boolean isPreallocated, Disk.Completion completion) {
    fileCount++;
    disk.createFile(
        fileName,
        fileBytes,
        isPreallocated,
        failure -> {
          if (latch.isStopped()) {
            return;
          }
          if (failure != null) {
            LOGGER.warn(
                "Cannot create a data file; using the reserve: file={} cause={}",
                fileName,
                failure.getMessage());
            fileCount--;
            isCreationSuspended = true;
          }
          completion.complete(failure);
          serveRequests();
        });
  }
}
