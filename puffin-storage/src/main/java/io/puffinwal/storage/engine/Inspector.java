package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.stream.FailureLatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Verifies everything that a node would read from a disk, without modifying it. */
public final class Inspector {
  private static final int MAX_PROBLEM_COUNT = 100;
  private static final int READ_BYTES = 4 << 20;

  private final Recovery recovery;
  private final ExtentLoader loader;
  private final List<String> problems = new ArrayList<>();
  private long nextIndex;
  private long recordCount;
  private long recordBytes;
  private long damagedRecordCount;

  private Inspector(Disk disk, Recovery recovery) {
    this.recovery = recovery;
    loader =
        new ExtentLoader(
            recovery.openStreams(disk, new FailureLatch(cause -> {}), 0),
            new BufferPool(),
            false,
            (reads, completion) -> {
              disk.readBlocking(reads);
              completion.run();
            });
  }

  /** Blocks, and does not close {@code disk}. */
  public static InspectionReport inspectDisk(Disk disk) throws IOException {
    return new Inspector(disk, Recovery.readDirectory(disk)).createReport();
  }

  private InspectionReport createReport() {
    if (recovery.manifestFiles().hasDamagedCopy()) {
      addProblem("One of the two manifest copies is damaged or missing");
    }
    recovery.scan().gaps().forEach(gap -> addProblem("Journal entries are unreadable: " + gap));
    List<IndexedLog> logs = recovery.table().listLogs();
    logs.forEach(this::verifyLog);
    Manifest manifest = recovery.manifestFiles().getManifest();
    return new InspectionReport(
        Manifest.FORMAT_VERSION,
        manifest.clusterId(),
        manifest.nodeId(),
        recovery.scan().mark(),
        recovery.hasLostState(),
        recovery.scan().hasTornWrite(),
        logs.size(),
        recordCount,
        recordBytes,
        damagedRecordCount,
        List.copyOf(problems));
  }

  private void verifyLog(IndexedLog log) {
    for (nextIndex = log.findStoredIndex(0);
        nextIndex != Long.MAX_VALUE;
        nextIndex = log.findStoredIndex(nextIndex)) {
      new RecordRead(
              loader,
              this::handleDamage,
              log,
              nextIndex,
              Long.MAX_VALUE,
              READ_BYTES,
              this::countRecords)
          .startRound();
    }
  }

  private void countRecords(RecordBatch records) {
    recordCount += records.count();
    recordBytes += records.getSizeBytes();
    nextIndex = records.getEndIndex();
  }

  private void handleDamage(IndexedLog log, long startIndex, long endIndex) {
    recovery.table().discardRecords(log, startIndex, endIndex);
    damagedRecordCount += endIndex - startIndex;
    addProblem(
        "Records are damaged: id=%s indexes=[%d,%d)".formatted(log.getId(), startIndex, endIndex));
  }

  private void addProblem(String description) {
    if (problems.size() < MAX_PROBLEM_COUNT) {
      problems.add(description);
    }
  }
}
