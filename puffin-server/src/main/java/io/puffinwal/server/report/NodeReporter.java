package io.puffinwal.server.report;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.metadata.MetadataRefusal;
import io.puffinwal.server.replica.LoadService.QueueDelay;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreStatistics;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Samples the store and the event loop, and builds this node's {@link NodeReport}. Not thread-safe.
 */
public final class NodeReporter {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private static final long MAX_QUEUE_SAMPLE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** The weight of one sample in the write rate's moving average, which spans about a second. */
  private static final double RATE_WEIGHT = 0.1;

  /**
   * The write timeout as a multiple of the stall timeout. A disk that is only slow keeps its voters
   * if it has no substitute, so that it can still complete a quorum.
   */
  private static final int WRITE_TIMEOUT_FACTOR = 3;

  /** Ten seconds. A pause of the process yields no samples. */
  private static final int READ_TIMEOUT_SAMPLE_COUNT = 100;

  /** A read also waits behind the writes of a saturated disk, which extends the timeout to 80 s. */
  private static final double SATURATED_SAMPLE_WEIGHT = 1.0 / 8;

  /** The default latency below which no disk counts as slow. */
  private static final long SLOW_SYNC_NANOS = Duration.ofMillis(10).toNanos();

  /** An idle disk is written this often, because joins depend on it too. */
  private static final int MAX_IDLE_SAMPLE_COUNT = 10;

  private final EventLoop loop;
  private final LogStore store;
  private final ClusterStateStore stateStore;
  private final Supplier<RepairStatus> repairStatus;
  private final BooleanSupplier isDiskSaturated;
  private final HealthSignal signal;
  private final WriteStallDetector writeStalls;
  private final PartitionSizeScanner sizeScanner;
  private StoreStatistics lastStatistics;
  private long lastSampleNanos;
  private int idleSampleCount;

  /** The consecutive samples in which the oldest task of the store was the same, weighted. */
  private double pendingReadSampleCount;

  /** The stored version at the last sample, or -1 if no later state was being written. */
  private long lastWritingBaseVersion = -1;

  private double writtenBytesPerSecond;

  private NodeReporter(
      EventLoop loop,
      LogStore store,
      ClusterStateStore stateStore,
      List<Partition> partitions,
      Supplier<RepairStatus> repairStatus,
      BooleanSupplier isDiskSaturated,
      Duration stallTimeout) {
    this.loop = loop;
    this.store = store;
    this.stateStore = stateStore;
    this.repairStatus = repairStatus;
    this.isDiskSaturated = isDiskSaturated;
    sizeScanner = new PartitionSizeScanner(loop, partitions);
    int stallSampleCount = (int) Math.max(1, stallTimeout.dividedBy(SAMPLE_INTERVAL));
    signal = new HealthSignal(stallSampleCount);
    writeStalls = new WriteStallDetector((long) WRITE_TIMEOUT_FACTOR * stallSampleCount);
    lastStatistics = store.getStatistics();
    lastSampleNanos = loop.getNanoTime();
  }

  /**
   * Starts sampling. Slowness that ends within {@code stallTimeout} is not reported as sustained.
   */
  public static NodeReporter start(
      EventLoop loop,
      LogStore store,
      ClusterStateStore stateStore,
      List<Partition> partitions,
      Supplier<RepairStatus> repairStatus,
      BooleanSupplier isDiskSaturated,
      Duration stallTimeout) {
    var reporter =
        new NodeReporter(
            loop, store, stateStore, partitions, repairStatus, isDiskSaturated, stallTimeout);
    loop.schedulePeriodically(SAMPLE_INTERVAL, reporter::sampleStore);
    reporter.sampleQueueDelay();
    return reporter;
  }

  /** Returns the {@link NodeReport#generationSum} of a node that knows {@code state}. */
  public static long sumGenerations(ClusterState state) {
    return state.partitions().stream().mapToLong(Membership::generation).sum();
  }

  public NodeReport createReport(boolean isActiveController, boolean includesPartitionSizes) {
    RepairStatus repair = repairStatus.get();
    return new NodeReport(
        repair.generationSum(),
        isActiveController,
        lastStatistics.capacityBytes(),
        lastStatistics.usedBytes(),
        lastStatistics.liveBytes(),
        store.isFull(),
        (long) writtenBytesPerSecond,
        TimeUnit.NANOSECONDS.toMicros(signal.computeRecentSyncNanos()),
        TimeUnit.NANOSECONDS.toMicros(signal.computeSustainedNanos()),
        lastStatistics.damagedRecordCount(),
        repair.unsynchronizedCount(),
        repair.missingRecordCount(),
        repair.repairedBytes(),
        stateStore.findRefusal().map(MetadataRefusal::formatMessage).orElse(""),
        isDiskStalled(),
        stateStore.getState().version(),
        Math.max(1, stateStore.getConfirmedState().getVersion()),
        Math.max(1, lastStatistics.nearlyFullBytes()),
        includesPartitionSizes ? sizeScanner.getSizes() : List.of(),
        pendingReadSampleCount >= READ_TIMEOUT_SAMPLE_COUNT,
        repair.missingOrphanRecordCount(),
        isDiskSaturated.getAsBoolean(),
        hasFieldsOfLevel6() ? repair.failingVoterIds() : List.of(),
        hasFieldsOfLevel6() && repair.hasBlockingTombstones());
  }

  /** Returns the queue delay for writers, which is 0 below the feature level of its fields. */
  public QueueDelay getQueueDelay() {
    return hasFieldsOfLevel6() ? signal.getQueueDelay() : new QueueDelay(0, 0, 0, 0);
  }

  private boolean hasFieldsOfLevel6() {
    return stateStore.getState().featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL;
  }

  /** See {@link NodeReport#isDiskStalled}. */
  public boolean isDiskStalled() {
    return writeStalls.isStalled();
  }

  /**
   * The lateness of a timer includes withheld CPU time, collector pauses and the loop's backlog,
   * and needs no requests. Random intervals do not synchronize with a periodic CPU quota.
   */
  private void sampleQueueDelay() {
    long intervalNanos =
        loop.getRandom()
            .nextLong(MAX_QUEUE_SAMPLE_INTERVAL_NANOS / 2, MAX_QUEUE_SAMPLE_INTERVAL_NANOS);
    long dueNanos = loop.getNanoTime() + intervalNanos;
    loop.schedule(
        intervalNanos,
        () -> {
          signal.recordQueueDelay(loop.getNanoTime() - dueNanos);
          sampleQueueDelay();
        });
  }

  /**
   * A commit that spans a pause of the process is a slow sample. Without later ones, it would delay
   * the node's return until it expires.
   */
  private boolean needsLatencySamples(ClusterState state) {
    NodeInfo.Condition condition = state.getNode(store.getNodeId()).condition();
    return condition == NodeInfo.Condition.SLOW
        || (condition == NodeInfo.Condition.DOWN
            && signal.computeRecentSyncNanos() > SLOW_SYNC_NANOS);
  }

  private void sampleStore() {
    StoreStatistics statistics = store.getStatistics();
    ClusterState state = stateStore.getState();
    long nowNanos = loop.getNanoTime();
    signal.finishInterval(lastStatistics, statistics);
    double elapsedSeconds = Math.max(SAMPLE_INTERVAL.toNanos(), nowNanos - lastSampleNanos) / 1e9;
    double rate = (statistics.writtenBytes() - lastStatistics.writtenBytes()) / elapsedSeconds;
    writtenBytesPerSecond += RATE_WEIGHT * (rate - writtenBytesPerSecond);
    long writingBaseVersion = statistics.isWritingNodeMetadata() ? state.version() : -1;
    boolean isStateWriteLate =
        writingBaseVersion >= 0 && writingBaseVersion == lastWritingBaseVersion;
    lastWritingBaseVersion = writingBaseVersion;
    boolean hasPendingWrite =
        isStateWriteLate
            || store.getWriteOffset() > store.getDurableOffset()
            || statistics.pendingSyncNanos() > 0;
    writeStalls.addSample(hasPendingWrite, statistics.syncCount());
    if (store.isFull() && !hasPendingWrite) {
      writeStalls.clearStall();
    }
    // A spare or replaced node has no load, and would look healthy without measurements.
    if (statistics.syncCount() == lastStatistics.syncCount()
        && !store.isFull()
        && (isStateWriteLate || isDiskStalled() || needsLatencySamples(state))) {
      store.probeDisk();
    }
    boolean isIdle =
        statistics.syncCount() == lastStatistics.syncCount() && !statistics.isWritingNodeMetadata();
    idleSampleCount = isIdle ? idleSampleCount + 1 : 0;
    if (idleSampleCount == MAX_IDLE_SAMPLE_COUNT) {
      idleSampleCount = 0;
      // Unlike a batch of the journal, this write takes no space and yields no latency sample.
      store.writeNodeMetadata(store.getNodeMetadata(), () -> {});
    }
    boolean isReadPending =
        statistics.oldestTaskNumber() > 0
            && statistics.oldestTaskNumber() == lastStatistics.oldestTaskNumber();
    double sampleWeight = isDiskSaturated.getAsBoolean() ? SATURATED_SAMPLE_WEIGHT : 1;
    pendingReadSampleCount = isReadPending ? pendingReadSampleCount + sampleWeight : 0;
    sizeScanner.scanReplicas();
    lastStatistics = statistics;
    lastSampleNanos = nowNanos;
  }
}
