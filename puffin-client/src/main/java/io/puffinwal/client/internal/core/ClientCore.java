package io.puffinwal.client.internal.core;

import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ClientMetrics;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ClusterTime;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.AppendTimings;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.HomeNodes;
import io.puffinwal.client.internal.cluster.SharedFuture;
import io.puffinwal.client.internal.consumer.ConsumerService;
import io.puffinwal.client.internal.handover.HandoverScheduler;
import io.puffinwal.client.internal.handover.Standby;
import io.puffinwal.client.internal.handover.WarmUp;
import io.puffinwal.client.internal.reader.KnownPositions;
import io.puffinwal.client.internal.reader.ReaderHandle;
import io.puffinwal.client.internal.reader.SharedReadState;
import io.puffinwal.client.internal.reader.UnknownAppendTable;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.rpc.ReadWindow;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Implements {@link PuffinClient} on one or more event loops that the caller owns. {@link
 * ShardPool} assigns logs to loops. Readers have their own loops, so that pages and subscribers
 * never delay an append. It starts no threads and never blocks. Thread-safe.
 */
public class ClientCore implements PuffinClient {
  private static final Logger LOG = LoggerFactory.getLogger(ClientCore.class);

  /** Leaves room for the epochs of later opens. */
  private static final long MAX_REQUESTED_EPOCH = 1L << 62;

  /**
   * An event loop and its network. {@code onClosed} runs on the loop after the client's last task.
   */
  public record Transport(EventLoop loop, Network network, Runnable onClosed) {}

  private final ClientSettings settings;
  private final ShardPool pool;
  private final ShardPool readerPool;
  private final SharedReadState sharedReads;
  private final ClusterClock clock;
  private final ClientFuture<PuffinException> termination = new ClientFuture<>();
  private final CompletableFuture<PuffinException> sharedTermination =
      SharedFuture.followSource(termination);
  private final int writerLoopCount;
  private final AtomicBoolean hasWarnedOfMissingZone = new AtomicBoolean();

  /** All shards use one cluster: the configured one, or else the first that any shard reaches. */
  private final AtomicReference<UUID> clusterId;

  /**
   * Uses the first {@code initialCount} writer transports at once, as many reader transports from
   * the first read on, and the others on demand.
   */
  public ClientCore(
      List<Transport> writerTransports,
      List<Transport> readerTransports,
      int initialCount,
      ClientSettings settings) {
    this.settings = settings;
    clusterId = new AtomicReference<>(settings.clusterId());
    sharedReads =
        new SharedReadState(
            new Semaphore(settings.totalReadAheadBytes()),
            new ReadWindow(settings.minReadWindowBytes()),
            this::createReader,
            new ConcurrentHashMap<>(),
            new UnknownAppendTable(),
            new KnownPositions());
    clock = new ClusterClock(writerTransports.get(0).loop());
    writerLoopCount = writerTransports.size();
    pool = new ShardPool(writerTransports, initialCount, settings, this::startShard);
    readerPool = new ShardPool(readerTransports, initialCount, settings, this::startShard);
    pool.startInitialShards();
  }

  @Override
  public CompletableFuture<LogWriter> openWriter(String name) {
    return submitOpen(LogName.of(name), 0, null);
  }

  @Override
  public CompletableFuture<LogWriter> openWriter(String name, long epoch) {
    checkEpoch(epoch, MAX_REQUESTED_EPOCH);
    return submitOpen(LogName.of(name), epoch, null);
  }

  @Override
  public CompletableFuture<LogWriter> openWriterAfter(String name, CompletionStage<?> release) {
    return submitOpen(LogName.of(name), 0, Objects.requireNonNull(release));
  }

  @Override
  public LogStandby openStandby(
      String name, long startSequenceInclusive, Consumer<List<LogRecord>> pageHandler) {
    return new Standby(this, name, startSequenceInclusive, pageHandler);
  }

  @Override
  public LogStandby openStandbyAfter(
      String name, RecordPosition start, Consumer<List<LogRecord>> pageHandler) {
    return new Standby(this, name, start, pageHandler);
  }

  @Override
  public List<CompletableFuture<LogWriter>> handOverLogs(
      List<? extends LogStandby> standbys,
      Function<String, ? extends CompletionStage<?>> releaseLog) {
    return new HandoverScheduler(releaseLog, Runnable::run).scheduleHandovers(standbys);
  }

  @Override
  public CompletableFuture<Void> prepareTakeovers(String scratchLogPrefix, Duration maxDuration) {
    EventLoop loop = pool.getShards().get(0).cluster().getLoop();
    CompletableFuture<Void> warmUp =
        new WarmUp(this, scratchLogPrefix, loop::getNanoTime, maxDuration).runRounds();
    pool.getShards().forEach(shard -> shard.openConnections(HomeNodes::connectCallPaths));
    for (ClientShard shard : getReaderPool().getShards()) {
      shard.openConnections(HomeNodes::connectCallPaths);
      shard.openConnections(HomeNodes::connectBulkChannels);
    }
    return warmUp;
  }

  @Override
  public LogReader openReader(String name) {
    return createReader(LogName.of(name));
  }

  @Override
  public CompletableFuture<AppendOutcome> resolveAppend(String name, long epoch, long sequence) {
    checkEpoch(epoch, Long.MAX_VALUE);
    if (sequence < 0) {
      throw new IllegalArgumentException("sequence must be at least 0: value=" + sequence);
    }
    LogName logName = LogName.of(name);
    ClientShard shard = pool.selectReaderShard(logName);
    return shard
        .dispatcher()
        .submit(future -> shard.reads().resolveAppend(logName, epoch, sequence, future));
  }

  @Override
  public CompletableFuture<List<String>> listLogs(String prefix) {
    if (!prefix.isEmpty()) {
      LogName.of(prefix);
    }
    ClientShard shard = pool.getShards().get(0);
    return shard.dispatcher().submit(future -> shard.reads().listLogs(prefix, future));
  }

  @Override
  public CompletableFuture<LogDescription> describeLog(String name) {
    LogName logName = LogName.of(name);
    ClientShard shard = pool.selectReaderShard(logName);
    return shard.dispatcher().submit(future -> shard.reads().describeLog(logName, future));
  }

  @Override
  public CompletableFuture<LogConsumer> openConsumer(String name, String logPrefix) {
    ConsumerName consumer = ConsumerName.of(name, logPrefix);
    warnOnceIfZoneIsMissing();
    return submitConsumerCall((consumers, future) -> consumers.openConsumer(consumer, future));
  }

  @Override
  public CompletableFuture<EventConsumer> openEventConsumer(
      String name, String logPrefix, ConsumerOptions options) {
    ConsumerName consumer = ConsumerName.of(name, logPrefix);
    Objects.requireNonNull(options);
    warnOnceIfZoneIsMissing();
    return submitConsumerCall(
        (consumers, future) -> consumers.openEventConsumer(consumer, options, future));
  }

  @Override
  public CompletableFuture<List<ConsumerInfo>> listConsumers() {
    return submitConsumerCall(ConsumerService::listConsumers);
  }

  @Override
  public CompletableFuture<List<ConsumerDescription>> describeConsumers() {
    return submitConsumerCall(ConsumerService::describeConsumers);
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listConsumerCursors(String consumerName) {
    ConsumerName.validateName(consumerName);
    return submitConsumerCall(
        (consumers, future) -> consumers.listConsumerCursors(consumerName, future));
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listPrefixCursors(String logPrefix) {
    return submitConsumerCall(
        (consumers, future) -> consumers.listPrefixCursors(logPrefix, future));
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName) {
    LogName log = LogName.of(logName);
    return submitConsumerCall((consumers, future) -> consumers.listLogCursors(log, future));
  }

  @Override
  public CompletableFuture<Long> readCommittedSequence(String consumerName, String logName) {
    ConsumerName.validateName(consumerName);
    LogName log = LogName.of(logName);
    return submitConsumerCall(
        (consumers, future) -> consumers.readCommittedSequence(consumerName, log, future));
  }

  @Override
  public CompletableFuture<Void> dropConsumer(String name) {
    ConsumerName.validateName(name);
    return submitConsumerCall((consumers, future) -> consumers.dropConsumer(name, future));
  }

  @Override
  public CompletableFuture<ClusterTime> readClusterTime() {
    return submitConsumerCall(ConsumerService::readClusterTime);
  }

  @Override
  public CompletableFuture<Integer> readFeatureLevel() {
    return submitConsumerCall(ConsumerService::readFeatureLevel);
  }

  @Override
  public ClientMetrics getMetrics() {
    return new ClientMetrics(
        sumCounter(Counters.Name.COMMITTED_APPENDS),
        sumCounter(Counters.Name.COMMITTED_PAYLOAD_BYTES),
        sumCounter(Counters.Name.REJECTED_APPENDS),
        sumCounter(Counters.Name.UNKNOWN_APPENDS),
        pool.getShards().stream().mapToLong(shard -> shard.writes().getBackpressureCount()).sum(),
        sumCounter(Counters.Name.RETRANSMISSIONS),
        sumCounter(Counters.Name.OPENED_WRITERS),
        sumCounter(Counters.Name.FENCED_WRITERS),
        sumCounter(Counters.Name.ROLLS),
        sumCounter(Counters.Name.READ_RECORDS),
        sumCounter(Counters.Name.CHECKSUM_FAILURES),
        sumCounter(Counters.Name.ACTIVE_WRITERS),
        pool.getShards().stream().mapToLong(shard -> shard.writes().getPendingBytes()).sum());
  }

  @Override
  public List<AppendLatencyBucket> getAppendLatencyBuckets() {
    return AppendTimings.sumBuckets(
        pool.getShards().stream()
            .map(shard -> shard.cluster().getCounters().getAppendTimings())
            .toList());
  }

  @Override
  public int getReadWindowBytes() {
    return sharedReads
        .window()
        .getWindowBytes(pool.getShards().get(0).cluster().getLoop().getNanoTime());
  }

  @Override
  public void close() {
    closeShards(new ClosedException("Client is closed."));
  }

  /**
   * Opens the connections of a takeover once the cluster state is known, unless a call is waiting
   * by then. A short program would wait for handshakes with nodes that it never needs.
   */
  final void connectIfIdle() {
    for (ClientShard shard : pool.getShards()) {
      shard.openConnections(
          homeNodes -> {
            if (readerPool.getShards().isEmpty() && shard.cluster().getOperations().isEmpty()) {
              homeNodes.connectCallPaths();
            }
          });
    }
  }

  /** Makes every shard fail its pending calls with {@code cause}. Idempotent; does not wait. */
  final void closeShards(PuffinException cause) {
    pool.closeShards(cause);
    readerPool.closeShards(cause);
    termination.complete(cause);
  }

  @Override
  public final CompletableFuture<PuffinException> waitForTermination() {
    return sharedTermination;
  }

  /**
   * Ends the pending calls of a closed shard whose loop has failed. Runs on that loop's thread. The
   * indexes of the reader loops follow those of the writer loops.
   */
  final void abortShard(int shardIndex) {
    if (shardIndex < writerLoopCount) {
      pool.abortShard(shardIndex);
    } else {
      readerPool.abortShard(shardIndex - writerLoopCount);
    }
  }

  private ClientShard startShard(Transport transport) {
    List<ClientShard> writerShards = pool.getShards();
    return ClientShard.start(
        transport.loop(),
        transport.network(),
        settings,
        clusterId,
        sharedReads,
        clock,
        writerShards.isEmpty() ? null : writerShards.get(0).cluster());
  }

  /** A closed writer shard fails the reads of a closed client. */
  private ShardPool getReaderPool() {
    return readerPool.startInitialShards() ? readerPool : pool;
  }

  private <T> CompletableFuture<T> submitConsumerCall(
      BiConsumer<ConsumerService, CompletableFuture<T>> call) {
    ClientShard shard = getReaderPool().getShards().get(0);
    return shard
        .dispatcher()
        .submit(
            future ->
                call.accept(
                    new ConsumerService(shard.cluster(), shard.dispatcher(), shard.reads(), clock),
                    future));
  }

  private void warnOnceIfZoneIsMissing() {
    if (settings.isZoneMissing() && hasWarnedOfMissingZone.compareAndSet(false, true)) {
      LOG.warn(
          "The client has no zone, so most of its reads cross zones. Set PUFFIN_ZONE, or call setZone, with the zone of this process.");
    }
  }

  private ReaderHandle createReader(LogName name) {
    warnOnceIfZoneIsMissing();
    ClientShard shard = getReaderPool().selectReaderShard(name);
    return new ReaderHandle(shard.dispatcher(), shard.reads(), name);
  }

  private CompletableFuture<LogWriter> submitOpen(
      LogName name, long epoch, @Nullable CompletionStage<?> release) {
    return pool.selectWriterShard().openWriter(name, epoch, release);
  }

  private long sumCounter(Counters.Name name) {
    return Stream.concat(pool.getShards().stream(), readerPool.getShards().stream())
        .mapToLong(shard -> shard.cluster().getCounters().get(name))
        .sum();
  }

  private static void checkEpoch(long epoch, long maxEpoch) {
    if (epoch < 1 || epoch > maxEpoch) {
      throw new IllegalArgumentException(
          "epoch must be from 1 to %d: value=%d".formatted(maxEpoch, epoch));
    }
  }
}
