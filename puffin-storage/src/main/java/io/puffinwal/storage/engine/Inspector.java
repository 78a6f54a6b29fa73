package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.journal.Manifest;
import java.io.IOException;
import java.util.List;

/** Verifies everything that a node would read from a disk, without modifying it. */
public final class Inspector {
  private Inspector() {}

  /** Blocks, and does not close {@code disk}. */
  public static InspectionReport inspectDisk(Disk disk) throws IOException {
    OfflineStore store = new OfflineStore(disk);
    List<StoredLog> logs = store.listLogs();
    long recordCount = 0;
    long recordBytes = 0;
    for (StoredLog log : logs) {
      for (long index = log.findStoredIndex(0); index != Long.MAX_VALUE; ) {
        RecordBatch records = store.readRecords(log, index);
        recordCount += records.count();
        recordBytes += records.getSizeBytes();
        index = log.findStoredIndex(records.getEndIndex());
      }
    }
    Recovery recovery = store.getRecovery();
    Manifest manifest = recovery.manifestFiles().getManifest();
    return new InspectionReport(
        manifest.formatVersion(),
        manifest.clusterId(),
        manifest.nodeId(),
        recovery.scan().mark(),
        store.hasLostState(),
        recovery.scan().hasTornWrite(),
        logs.size(),
        recordCount,
        recordBytes,
        store.getDamagedRecordCount(),
        store.listProblems());
  }
}
