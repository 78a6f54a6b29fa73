package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.FileChange;
import io.puffinwal.storage.disk.FileDisk;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FilePool;
import io.puffinwal.storage.stream.StreamId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what other processes do to the files of a running store. A removed, replaced or resized
 * file stops the store, because a restart would not find what it acknowledges; that restart
 * determines the loss. A file that was written in place has its records verified and its state
 * rewritten. The first check also verifies the files that changed while the store was closed.
 */
final class FileMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  private final StoreContext context;
  private final Disk disk;
  private final ReadBatcher reads;
  private final Runnable rewriteState;
  private final long firstReplayedFileNumber;
  private List<Runnable> pendingCallbacks = new ArrayList<>();
  private boolean isChecking;
  private boolean isVerifying;

  /**
   * {@code reads} must bypass the cache. The start has verified the journal from {@code
   * replayOffset} on.
   */
  FileMonitor(
      StoreContext context,
      Disk disk,
      ReadBatcher reads,
      long replayOffset,
      Runnable rewriteState) {
    firstReplayedFileNumber = Math.ceilDiv(replayOffset, context.settings().fileBytes());
    this.context = context;
    this.disk = disk;
    this.reads = reads;
    this.rewriteState = rewriteState;
  }

  void scheduleChecks() {
    context.scheduleStep(CHECK_INTERVAL_NANOS, () -> checkFiles(this::scheduleChecks));
  }

  /** Runs {@code onChecked} after a check that starts after this call, unless the store stops. */
  void checkFiles(Runnable onChecked) {
    pendingCallbacks.add(onChecked);
    startPendingCheck();
  }

  boolean isVerifying() {
    return isVerifying;
  }

  private void startPendingCheck() {
    if (!isChecking && !pendingCallbacks.isEmpty()) {
      isChecking = true;
      List<Runnable> callbacks = pendingCallbacks;
      pendingCallbacks = new ArrayList<>();
      disk.findChangedFiles(changes -> handleChanges(changes, () -> finishCheck(callbacks)));
    }
  }

  private void finishCheck(List<Runnable> callbacks) {
    isChecking = false;
    isVerifying = false;
    callbacks.forEach(Runnable::run);
    startPendingCheck();
  }

  private void handleChanges(List<FileChange> changes, Runnable onChecked) {
    Set<String> modifiedFiles = new TreeSet<>();
    boolean isModifiedInUse = false;
    for (FileChange change : changes) {
      if (!isStoreFile(change.fileName()) || isVerifiedByReplay(change)) {
        continue;
      }
      if (change.kind() == FileChange.Kind.MODIFIED
          || change.kind() == FileChange.Kind.UNVERIFIED) {
        isModifiedInUse |= change.kind() == FileChange.Kind.MODIFIED;
        modifiedFiles.add(change.fileName());
      } else {
        context
            .latch()
            .reportFailure(
                new IOException(
                    ("A file of the data directory was changed while in use: file=%s change=%s. "
                            + "Check the mount and other programs, then start the node to repair it.")
                        .formatted(change.fileName(), change.kind())));
      }
    }
    if (context.latch().isStopped()) {
      return;
    }
    if (modifiedFiles.isEmpty()) {
      onChecked.run();
      return;
    }
    if (isModifiedInUse) {
      LOGGER.warn(
          "Verifying files that another process modified: fileCount={} firstFile={}",
          modifiedFiles.size(),
          modifiedFiles.iterator().next());
      rewriteState.run();
    } else {
      LOGGER.info(
          "Verifying files that changed after the last check before this start: fileCount={}",
          modifiedFiles.size());
    }
    isVerifying = true;
    FileVerifier.startVerification(context, reads, modifiedFiles, onChecked);
  }

  private boolean isVerifiedByReplay(FileChange change) {
    return change.kind() == FileChange.Kind.UNVERIFIED
        && StreamId.JOURNAL.parseFileNumber(change.fileName()) >= firstReplayedFileNumber;
  }

  private static boolean isStoreFile(String fileName) {
    return fileName.equals(FileDisk.LOCK_FILE)
        || ManifestFiles.FILE_NAMES.contains(fileName)
        || NodeMetadataFiles.FILE_NAMES.contains(fileName)
        || FilePool.isDataFile(fileName);
  }
}
