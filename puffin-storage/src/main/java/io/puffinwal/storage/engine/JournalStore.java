package io.puffinwal.storage.engine;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.LiveLogs;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.MeasurementPrecision;
import io.puffinwal.storage.ReadCost;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoreStatistics;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.disk.WriteTimer;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.JournalWriter;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FailureLatch;
import io.puffinwal.storage.stream.Streams;
import java.io.IOException;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link LogStore} whose shared journal is also its record store. See
 * docs/internals/storage.md.
 */
public final class JournalStore implements LogStore, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalStore.class);

  private final Disk disk;
  private final Recovery recovery;
  private final LogTable table;
  private final FailureLatch latch = new FailureLatch(cause -> getListener().handleFailure(cause));

  private final Streams streams;
  private final JournalWriter journal;
  private final LogUpdater writer;
  private final FrameWriter frameWriter;
  private final StoreContext context;
  private final SpacePolicy policy;
  private final VolumeMonitor volumeMonitor;
  private final Maintenance maintenance;
  private final Map<SchedulingGroup, ReadBatcher> readsByGroup =
      new EnumMap<>(SchedulingGroup.class);
  private final DamageTracker damage;
  private final ReadRetrier retrier;
  private final RangeMeasurer measurer;
  private final FileMonitor fileMonitor;
  private @Nullable Listener listener;
  private boolean isWritable;

  private JournalStore(Disk disk, EventLoop loop, StoreSettings settings, Recovery recovery) {
    this.disk = disk;
    this.recovery = recovery;
    table = recovery.table();
    streams = recovery.openStreams(disk, latch, settings.cacheBytes());
    journal =
        new JournalWriter(
            loop, streams.journal(), getManifest().salt(), recovery.scan(), this::handleDurable);
    writer = new LogUpdater(table, streams, journal, settings);
    frameWriter = new FrameWriter(table, streams.journal(), journal, writer);
    damage = new DamageTracker(table, streams.pool());
    policy = new SpacePolicy(settings, streams.pool());
    context =
        new StoreContext(
            loop,
            settings,
            latch,
            table,
            streams,
            journal,
            writer,
            damage,
            new ExtentReader(disk, streams, settings.heapBytes()),
            new TaskRunner(loop, disk, latch, settings.heapBytes(), this::selectBackgroundGroup));
    volumeMonitor = new VolumeMonitor(context, disk, policy);
    for (SchedulingGroup group : SchedulingGroup.values()) {
      readsByGroup.put(group, new ReadBatcher(context, context.reader(), group));
    }
    ReadBatcher uncachedReads =
        new ReadBatcher(context, context.reader().withoutCache(), SchedulingGroup.MAINTENANCE);
    retrier = new ReadRetrier(context, uncachedReads);
    measurer = new RangeMeasurer(context);
    fileMonitor = new FileMonitor(context, disk, uncachedReads, recovery, this::rewriteState);
    maintenance =
        new Maintenance(context, recovery.manifestFiles(), policy, fileMonitor, uncachedReads);
  }

  /**
   * Formats an empty disk. Blocks, and does not close {@code disk}.
   *
   * @param random must be unpredictable to clients
   */
  public static void format(
      Disk disk, UUID clusterId, String nodeId, StoreSettings settings, RandomGenerator random)
      throws IOException {
    for (String fileName : disk.listFiles().keySet()) {
      // A node's audit log outlives its records.
      if (!fileName.equals("lost+found") && !fileName.equals("audit")) {
        throw new IOException(
            "Data directory is not empty: file=%s. Only an empty directory can be formatted."
                .formatted(fileName));
      }
    }
    Manifest manifest =
        new Manifest(
            clusterId,
            nodeId,
            settings.fileBytes(),
            disk.getBlockBytes(),
            random.nextLong(),
            Manifest.Checkpoint.INITIAL);
    ManifestFiles.create(disk, manifest);
    NodeMetadataFiles.createFiles(disk, manifest);
  }

  /**
   * Replays the journal, and finds the records of missing or replaced files. Blocks, and may run on
   * any thread. The store owns {@code disk}, and closes it if opening fails.
   */
  public static JournalStore open(Disk disk, EventLoop loop, StoreSettings settings)
      throws IOException {
    try {
      Recovery recovery =
          Recovery.readDirectory(
              new RetryingReader(disk), Maintenance.getMaxUnpackedChunkCount(settings));
      if (recovery.hasLostState()) {
        LOGGER.warn(
            "State may be lost: journalGaps={} intactManifestCopyCount={} intactMetadataCopyCount={}",
            recovery.scan().gaps(),
            recovery.manifestFiles().getIntactCopyCount(),
            recovery.nodeMetadata().getIntactCopyCount());
      }
      new StartupAllocator(disk, recovery).allocateFiles();
      int fileBytes = recovery.manifestFiles().getManifest().fileBytes();
      JournalStore store =
          new JournalStore(disk, loop, settings.withFileBytes(fileBytes), recovery);
      store.verifyFiles();
      return store;
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  private void verifyFiles() {
    FileVerifier.verifyBlocking(context, recovery.findSuspectFiles(disk), recovery.packer());
    // The listener first sees the logs without these records.
    var _ = damage.takeChangedLogs();
    damage.setChangeListener(() -> context.scheduleStep(0, this::reportChangedLogs));
  }

  @Override
  public void setListener(Listener newListener) {
    listener = newListener;
  }

  @Override
  public UUID getClusterId() {
    return getManifest().clusterId();
  }

  @Override
  public String getNodeId() {
    return getManifest().nodeId();
  }

  @Override
  public boolean hasLostState() {
    return recovery.hasLostState();
  }

  @Override
  public DiskMark getDurableMark() {
    return journal.getDurableMark();
  }

  @Override
  public byte[] getNodeMetadata() {
    return recovery.nodeMetadata().getValue();
  }

  @Override
  public void writeNodeMetadata(byte[] value, Runnable onDurable) {
    recovery.nodeMetadata().writeValue(value, latch, onDurable);
  }

  @Override
  public void beginIncarnation(long incarnation) {
    if (isWritable || incarnation <= getDurableMark().incarnation()) {
      throw new IllegalStateException(
          "An incarnation begins once and exceeds the last: incarnation=%d mark=%s"
              .formatted(incarnation, getDurableMark()));
    }
    isWritable = true;
    volumeMonitor.applyLimits();
    // This flush writes nothing, but creates the file of the first batch.
    streams
        .journal()
        .flush(() -> writeNodeMetadata(getNodeMetadata(), () -> recordStart(incarnation)));
    journal.openBatch();
    JournalEntries.encodeStart(journal.getEntries(), recovery.scan().gaps());
    recovery.packer().unpackAllChunks(writer::foldIndex);
    for (IndexedLog log : table.listLogs()) {
      writer.foldIndex(log);
      log.trimCapacity();
      retrier.addLog(log);
    }
    journal.finishWrites(1);
    maintenance.startTimer();
    fileMonitor.startMonitoring();
  }

  /** From here on, a restart requires the file of the first batch and the node metadata. */
  private void recordStart(long incarnation) {
    var start = new Manifest.Start(recovery.scan().startCount() + 1, recovery.scan().endOffset());
    recovery
        .manifestFiles()
        .writeStart(start, latch, () -> journal.startWriting(incarnation, start.count()));
  }

  private void rewriteState() {
    writeNodeMetadata(getNodeMetadata(), maintenance::requestCheckpoint);
  }

  @Override
  public List<StoredLog> listLogs() {
    return Collections.unmodifiableList(table.listLogs());
  }

  @Override
  public StoredLog createLog(QuorumLogId id) {
    return table.createLog(id);
  }

  @Override
  public void write(StoredLog log, ReplicaState state, RecordBatch records) {
    writer.writeRecords(requireWritable(log), state, records);
  }

  @Override
  public void updateCommit(StoredLog log, ReplicaState state) {
    ((IndexedLog) log).setState(state);
  }

  @Override
  public void setLivePathSuspended(StoredLog log, boolean isSuspended) {
    ((IndexedLog) log).setLivePathSuspended(isSuspended);
  }

  @Override
  public LiveLogs getLiveLogs() {
    return frameWriter;
  }

  @Override
  public long getLastCommitStartNanos() {
    return journal.getLastCommitStartNanos();
  }

  @Override
  public void removeLog(StoredLog log) {
    writer.writeRemoval(requireWritable(log));
  }

  @Override
  public void readRecords(
      StoredLog log,
      long startIndexInclusive,
      long endIndexExclusive,
      int maxBytes,
      SchedulingGroup group,
      RequestScope scope,
      Consumer<RecordBatch> callback) {
    Objects.requireNonNull(readsByGroup.get(group))
        .submitRead(
            new ReadBatcher.Request(
                prepareRead(log),
                startIndexInclusive,
                endIndexExclusive,
                maxBytes,
                scope,
                (records, _) -> callback.accept(records)));
  }

  @Override
  public void readReservedRecords(
      StoredLog log,
      long startIndexInclusive,
      long endIndexExclusive,
      int maxBytes,
      int reservedBytes,
      SchedulingGroup group,
      RequestScope scope,
      Consumer<RecordBatch> callback,
      IntConsumer onShortfall) {
    Objects.requireNonNull(readsByGroup.get(group))
        .submitRead(
            new ReadBatcher.Request(
                prepareRead(log),
                startIndexInclusive,
                endIndexExclusive,
                maxBytes,
                reservedBytes,
                scope,
                (records, _) -> callback.accept(records),
                onShortfall));
  }

  @Override
  public void measureRecords(
      StoredLog log,
      long startIndexInclusive,
      long endIndexExclusive,
      MeasurementPrecision precision,
      LongConsumer callback) {
    measurer.measureRecords(
        prepareRead(log), startIndexInclusive, endIndexExclusive, precision, callback);
  }

  @Override
  public ReadCost estimateRead(
      StoredLog log, long startIndexInclusive, long endIndexExclusive, int maxBytes) {
    return new RecordRead(
            context.reader(),
            prepareRead(log),
            startIndexInclusive,
            endIndexExclusive,
            maxBytes,
            RecordRead.NO_RESERVATION)
        .getCost();
  }

  @Override
  public long getWriteOffset() {
    return journal.getWriteOffset();
  }

  @Override
  public long getDurableOffset() {
    return journal.getDurableMark().offset();
  }

  private SchedulingGroup selectBackgroundGroup() {
    return policy.isSpaceShort(streams.getUsedBytes())
        ? SchedulingGroup.RECLAMATION
        : SchedulingGroup.MAINTENANCE;
  }

  @Override
  public boolean isFull() {
    return maintenance.isFull();
  }

  @Override
  public boolean isAwaitingReclamation() {
    return maintenance.isAwaitingReclamation();
  }

  @Override
  public boolean isReserveExhausted() {
    return streams.getUsedBytes() >= policy.getCompactionLimitBytes();
  }

  @Override
  public boolean isVolumeExhausted() {
    return streams.getUsedBytes() >= policy.getVolumeLimitBytes();
  }

  @Override
  public boolean hasSpaceForTail(long sizeBytes) {
    return !isVolumeExhausted() && streams.getUsedBytes() + sizeBytes <= policy.getTailLimitBytes();
  }

  @Override
  public boolean hasSpaceForDeferrableTail(long sizeBytes) {
    return streams.getUsedBytes() + sizeBytes <= policy.getDeferrableTailLimitBytes();
  }

  @Override
  public void probeDisk() {
    journal.openBatch();
  }

  @Override
  public void setBackgroundWritesPaused(boolean isPaused) {
    streams.archive().setPaused(isPaused);
  }

  @Override
  public boolean areBackgroundWritesPaused() {
    return streams.archive().isPaused();
  }

  @Override
  public boolean isWritingArchive() {
    return streams.archive().isWriting();
  }

  @Override
  public void verifyDisk(Runnable onVerified) {
    journal.runWhenDurable(
        () ->
            fileMonitor.verifyFiles(
                () -> {
                  reportChangedLogs();
                  onVerified.run();
                }));
  }

  @Override
  public boolean isVerifyingFiles() {
    return fileMonitor.isVerifying();
  }

  @Override
  public StoreStatistics getStatistics() {
    WriteTimer.Timings timings = disk.getJournalTimings();
    return new StoreStatistics(
        policy.getCapacityBytes(),
        policy.getNearlyFullBytes(),
        streams.getUsedBytes(),
        table.getLiveBytes(),
        streams.journal().getWrittenBytes() + streams.archive().getWrittenBytes(),
        timings.writeCount(),
        timings.totalNanos(),
        timings.pendingNanos(),
        damage.getDamagedRecordCount(),
        context.tasks().getOldestTaskNumber(),
        recovery.nodeMetadata().isWriting());
  }

  /**
   * Releases the disk without writing; writes that are not durable may be lost. Call it on the
   * event loop or after the loop has stopped.
   */
  @Override
  public void close() {
    latch.stop();
    disk.close();
  }

  private Manifest getManifest() {
    return recovery.manifestFiles().getManifest();
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener, "setListener must precede writes and reads");
  }

  private IndexedLog prepareRead(StoredLog storedLog) {
    IndexedLog log = (IndexedLog) storedLog;
    if (!isWritable) {
      recovery.packer().unpackChunks(log, _ -> true);
    }
    return log;
  }

  private IndexedLog requireWritable(StoredLog storedLog) {
    IndexedLog log = (IndexedLog) storedLog;
    if (!isWritable || log.isRemoved()) {
      throw new IllegalStateException(
          "Write before beginIncarnation or after removeLog: id=" + log.getId());
    }
    return log;
  }

  private void handleDurable() {
    maintenance.startDueWork();
    getListener().handleDurable();
  }

  private void reportChangedLogs() {
    List<IndexedLog> logs = damage.takeChangedLogs();
    if (isWritable && !logs.isEmpty()) {
      // Only a checkpoint makes the findings durable.
      maintenance.requestCheckpoint();
    }
    for (IndexedLog log : logs) {
      retrier.addLog(log);
      getListener().handleDamagedRecords(log);
    }
  }
}
