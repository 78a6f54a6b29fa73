package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.FileCheck;
import io.puffinwal.storage.disk.FileDisk;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FilePool;
import io.puffinwal.storage.stream.StreamId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what other processes do to a store's files. A removed, replaced or resized file stops the
 * store, because a restart would not find what it acknowledges; that restart determines the loss. A
 * file that was written in place has its records verified and its state rewritten.
 *
 * <p>Each checkpoint records the stamps of the verified files together with the index that lacks
 * their damaged records. A start verifies every file that has another stamp.
 */
final class FileMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  private final StoreContext context;
  private final Disk disk;
  private final ReadBatcher reads;
  private final Runnable rewriteState;
  private final List<Runnable> callbacksAwaitingVerification = new ArrayList<>();
  private List<Runnable> callbacksAwaitingCheck = new ArrayList<>();
  private Map<String, Long> stamps;
  private Set<String> queuedFiles = new TreeSet<>();
  private Set<String> filesInVerification = Set.of();
  private boolean isChecking;

  /**
   * @param reads must bypass the cache
   * @param rewriteState writes the node metadata and a checkpoint
   */
  FileMonitor(
      StoreContext context,
      Disk disk,
      ReadBatcher reads,
      Recovery recovery,
      Runnable rewriteState) {
    this.context = context;
    this.disk = disk;
    this.reads = reads;
    this.rewriteState = rewriteState;
    stamps = disk.getInitialStamps();
    stamps.forEach(
        (fileName, stamp) -> {
          if (StreamId.isStreamFile(fileName) && !recovery.isVerified(fileName, stamp)) {
            queuedFiles.add(fileName);
          }
        });
  }

  /** Verifies the files that changed after the last checkpoint, and checks all every second. */
  void startMonitoring() {
    if (!queuedFiles.isEmpty()) {
      LOGGER.info(
          "Verifying files that changed before this start: fileCount={}", queuedFiles.size());
    }
    continueVerification();
    scheduleCheck();
  }

  /**
   * Runs {@code onVerified} after a check that starts after this call, and after the verification
   * of all changed files, unless the store stops.
   */
  void verifyFiles(Runnable onVerified) {
    requestCheck(
        () -> {
          callbacksAwaitingVerification.add(onVerified);
          continueVerification();
        });
  }

  boolean isVerifying() {
    return !queuedFiles.isEmpty() || !filesInVerification.isEmpty();
  }

  List<Long> listVerifiedStamps() {
    List<Long> verifiedStamps = new ArrayList<>();
    stamps.forEach(
        (fileName, stamp) -> {
          if (StreamId.isStreamFile(fileName)
              && !queuedFiles.contains(fileName)
              && !filesInVerification.contains(fileName)) {
            verifiedStamps.add(stamp);
          }
        });
    return verifiedStamps;
  }

  private void scheduleCheck() {
    context.scheduleStep(CHECK_INTERVAL_NANOS, () -> requestCheck(this::scheduleCheck));
  }

  private void requestCheck(Runnable onChecked) {
    callbacksAwaitingCheck.add(onChecked);
    startRequestedCheck();
  }

  private void startRequestedCheck() {
    if (!isChecking && !callbacksAwaitingCheck.isEmpty()) {
      isChecking = true;
      List<Runnable> callbacks = callbacksAwaitingCheck;
      callbacksAwaitingCheck = new ArrayList<>();
      disk.checkFiles(check -> finishCheck(check, callbacks));
    }
  }

  private void finishCheck(FileCheck check, List<Runnable> callbacks) {
    List<String> modifiedFiles = new ArrayList<>();
    check
        .changes()
        .forEach(
            (fileName, change) -> {
              if (isStoreFile(fileName) && change == FileCheck.Change.MODIFIED) {
                modifiedFiles.add(fileName);
              } else if (isStoreFile(fileName)) {
                stopStore(fileName, change);
              }
            });
    if (context.latch().isStopped()) {
      return;
    }
    stamps = check.stamps();
    if (!modifiedFiles.isEmpty()) {
      LOGGER.warn(
          "Verifying files that another process modified: fileCount={} firstFile={}",
          modifiedFiles.size(),
          modifiedFiles.getFirst());
      queuedFiles.addAll(modifiedFiles);
      rewriteState.run();
      continueVerification();
    }
    isChecking = false;
    callbacks.forEach(Runnable::run);
    startRequestedCheck();
  }

  private void stopStore(String fileName, FileCheck.Change change) {
    context
        .latch()
        .reportFailure(
            new IOException(
                ("A file of the data directory was changed while in use: file=%s change=%s. "
                        + "Check the mount and other programs. The next start repairs it.")
                    .formatted(fileName, change)));
  }

  private void continueVerification() {
    if (!isVerifying()) {
      List<Runnable> callbacks = List.copyOf(callbacksAwaitingVerification);
      callbacksAwaitingVerification.clear();
      callbacks.forEach(Runnable::run);
    } else if (filesInVerification.isEmpty()) {
      filesInVerification = queuedFiles;
      queuedFiles = new TreeSet<>();
      FileVerifier.startVerification(context, reads, filesInVerification, this::finishVerification);
    }
  }

  private void finishVerification() {
    filesInVerification = Set.of();
    // The checkpoint spares the next start this verification.
    rewriteState.run();
    continueVerification();
  }

  private static boolean isStoreFile(String fileName) {
    return fileName.equals(FileDisk.LOCK_FILE)
        || ManifestFiles.FILE_NAMES.contains(fileName)
        || NodeMetadataFiles.FILE_NAMES.contains(fileName)
        || FilePool.isDataFile(fileName);
  }
}
