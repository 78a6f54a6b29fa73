package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FailureLatch;
import io.puffinwal.storage.stream.StreamId;
import io.puffinwal.storage.stream.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * Reads the logs of a stopped node, in any supported format, and never modifies its disk. All
 * methods block. Not thread-safe.
 */
public final class OfflineStore implements AutoCloseable {
  private static final int MAX_PROBLEM_COUNT = 100;
  private static final int READ_BYTES = 4 << 20;

  private final Disk disk;
  private final Recovery recovery;
  private final ExtentReader reader;
  private final DamageTracker damage;
  private final List<String> problems = new ArrayList<>();
  private boolean hasUnreadableTail;

  /** Replays the journal. {@link #close} closes {@code disk}. */
  public OfflineStore(Disk disk) throws IOException {
    this.disk = disk;
    List<Disk.ReadFailure> failures = new ArrayList<>();
    recovery = Recovery.readDirectory(new RetryingReader(disk, failures::add));

    Streams streams = recovery.openStreams(disk, new FailureLatch(_ -> {}), 0);
    damage = new DamageTracker(recovery.table(), streams.pool());
    reader = new ExtentReader(disk, streams, Runtime.getRuntime().maxMemory());
    if (recovery.manifestFiles().isRebuilt()) {
      addProblem("Both manifest copies are damaged or missing");
    } else if (recovery.manifestFiles().getIntactCopyCount() == 1) {
      addProblem("One of the two manifest copies is damaged or missing");
    }
    int intactCopyCount = recovery.nodeMetadata().getIntactCopyCount();
    if (recovery.scan().startCount() > 0 && intactCopyCount < NodeMetadataFiles.FILE_NAMES.size()) {
      addProblem("Node metadata is damaged or missing: intactCopyCount=" + intactCopyCount);
    }
    recovery.scan().gaps().forEach(gap -> addProblem("Journal entries are unreadable: " + gap));
    for (Disk.ReadFailure failure : failures) {
      Disk.Read block = failure.read();
      hasUnreadableTail |= isInLastWrite(block);
      addProblem(
          "Block is unreadable: file=%s offset=%d cause=%s"
              .formatted(block.fileName(), block.fileOffset(), failure.cause()));
    }
  }

  /** Returns true if the read error may be what made a complete write look torn or absent. */
  private boolean isInLastWrite(Disk.Read block) {
    long offset =
        StreamId.JOURNAL.parseFileNumber(block.fileName()) * recovery.journalFiles().getFileBytes()
            + block.fileOffset();
    long endOffset = recovery.scan().endOffset();
    return offset == endOffset || (offset > endOffset && recovery.scan().hasTornWrite());
  }

  public UUID getClusterId() {
    return recovery.manifestFiles().getManifest().clusterId();
  }

  public String getNodeId() {
    return recovery.manifestFiles().getManifest().nodeId();
  }

  /** See {@link JournalStore#getNodeMetadata}. */
  public byte[] getNodeMetadata() {
    return recovery.nodeMetadata().getValue();
  }

  /** See {@link JournalStore#hasLostState}. Also true if the last write may be unreadable. */
  public boolean hasLostState() {
    return recovery.hasLostState() || hasUnreadableTail;
  }

  /** Returns the last incarnation that wrote to the disk, or 0. */
  public long getIncarnation() {
    return recovery.scan().mark().incarnation();
  }

  public List<StoredLog> listLogs() {
    return Collections.unmodifiableList(recovery.table().listLogs());
  }

  /**
   * Returns up to 4 MiB of consecutive, verified records from {@code startIndex} on. If the batch
   * is empty, {@link StoredLog#findStoredIndex} skips the records that could not be read.
   */
  public RecordBatch readRecords(StoredLog log, long startIndex) {
    RecordRead read =
        new RecordRead(
            reader, (IndexedLog) log, startIndex, Long.MAX_VALUE, READ_BYTES, READ_BYTES);
    RecordRead.performReads(List.of(read), reader);
    RecordBatch records = read.takeRecords(new ProblemRecorder()).copy();
    read.releaseRecords();
    return records;
  }

  /** Returns one description per finding so far, at most 100. */
  public List<String> listProblems() {
    return List.copyOf(problems);
  }

  /** Returns the number of records that reads have found damaged or unreadable. */
  public long getDamagedRecordCount() {
    return damage.getDamagedRecordCount();
  }

  @Override
  public void close() {
    disk.close();
  }

  Recovery getRecovery() {
    return recovery;
  }

  private void addProblem(String description) {
    if (problems.size() < MAX_PROBLEM_COUNT) {
      problems.add(description);
    }
  }

  private final class ProblemRecorder implements DamageHandler {
    @Override
    public void handleDamage(IndexedLog log, long startIndex, long endIndex) {
      damage.handleDamage(log, startIndex, endIndex);
      addProblem(
          "Records are damaged: id=%s indexes=[%d,%d)"
              .formatted(log.getId(), startIndex, endIndex));
    }

    @Override
    public void handleUnreadable(IndexedLog log, Extent extent, Disk.ReadFailure failure) {
      long initialCount = damage.getDamagedRecordCount();
      damage.handleUnreadable(log, extent, failure);
      if (damage.getDamagedRecordCount() > initialCount) {
        addProblem(
            "Records are unreadable: id=%s indexes=[%d,%d) file=%s cause=%s"
                .formatted(
                    log.getId(),
                    extent.firstIndex(),
                    extent.endIndex(),
                    failure.read().fileName(),
                    failure.cause()));
      }
    }

    @Override
    public void handleReadable(IndexedLog log) {}
  }
}
