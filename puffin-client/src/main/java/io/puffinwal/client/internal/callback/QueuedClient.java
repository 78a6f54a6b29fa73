package io.puffinwal.client.internal.callback;

import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ClientMetrics;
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
import io.puffinwal.client.LoopStallMetrics;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.handover.HandoverScheduler;
import io.puffinwal.client.internal.handover.Standby;
import io.puffinwal.client.internal.writer.WriterHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A client with a callback executor. As a decorator, it costs other clients nothing. Each writer,
 * reader, consumer and call of the client has its own {@link CallbackQueue}. Thread-safe.
 */
public final class QueuedClient implements PuffinClient {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final PuffinClient client;
  private final CallbackExecutor executor;
  private final int maxPendingAppendsPerLog;

  /** The appends that were refused because the executor was behind. */
  private final LongAdder refusalCount = new LongAdder();

  public QueuedClient(PuffinClient client, Executor executor, int maxPendingAppendsPerLog) {
    this.client = client;
    this.executor = new CallbackExecutor(executor);
    this.maxPendingAppendsPerLog = maxPendingAppendsPerLog;
  }

  @Override
  public CompletableFuture<LogWriter> openWriter(String name) {
    return wrapOpen(client.openWriter(name));
  }

  @Override
  public CompletableFuture<LogWriter> openWriter(String name, long epoch) {
    return wrapOpen(client.openWriter(name, epoch));
  }

  @Override
  public CompletableFuture<LogWriter> openWriterAfter(String name, CompletionStage<?> release) {
    return wrapOpen(client.openWriterAfter(name, release));
  }

  /** Uses this client's readers and writers, so that the handler runs on the executor. */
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
    return new HandoverScheduler(releaseLog, task -> createQueue().addCallback(task))
        .scheduleHandovers(standbys);
  }

  @Override
  public CompletableFuture<Void> prepareTakeovers(String scratchLogPrefix) {
    return createQueue().wrapFuture(client.prepareTakeovers(scratchLogPrefix));
  }

  @Override
  public CompletableFuture<Void> prepareTakeovers(String scratchLogPrefix, Duration maxDuration) {
    return createQueue().wrapFuture(client.prepareTakeovers(scratchLogPrefix, maxDuration));
  }

  @Override
  public LogReader openReader(String name) {
    return new QueuedReader(client.openReader(name), createQueue());
  }

  @Override
  public CompletableFuture<AppendOutcome> resolveAppend(String name, long epoch, long sequence) {
    return createQueue().wrapFuture(client.resolveAppend(name, epoch, sequence));
  }

  @Override
  public CompletableFuture<List<String>> listLogs(String prefix) {
    return createQueue().wrapFuture(client.listLogs(prefix));
  }

  @Override
  public CompletableFuture<LogDescription> describeLog(String name) {
    return createQueue().wrapFuture(client.describeLog(name));
  }

  @Override
  public CompletableFuture<LogConsumer> openConsumer(String name, String logPrefix) {
    return createQueue()
        .wrapFuture(
            client.openConsumer(name, logPrefix),
            consumer -> new QueuedConsumer(consumer, createQueue()),
            LogConsumer::close);
  }

  @Override
  public CompletableFuture<EventConsumer> openEventConsumer(
      String name, String logPrefix, ConsumerOptions options) {
    return createQueue()
        .wrapFuture(
            client.openEventConsumer(name, logPrefix, options),
            consumer -> new QueuedEventConsumer(consumer, createQueue()),
            EventConsumer::close);
  }

  @Override
  public CompletableFuture<List<ConsumerInfo>> listConsumers() {
    return createQueue().wrapFuture(client.listConsumers());
  }

  @Override
  public CompletableFuture<List<ConsumerDescription>> describeConsumers() {
    return createQueue().wrapFuture(client.describeConsumers());
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listConsumerCursors(String consumerName) {
    return createQueue().wrapFuture(client.listConsumerCursors(consumerName));
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listPrefixCursors(String logPrefix) {
    return createQueue().wrapFuture(client.listPrefixCursors(logPrefix));
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName) {
    return createQueue().wrapFuture(client.listLogCursors(logName));
  }

  @Override
  public CompletableFuture<Long> readCommittedSequence(String consumerName, String logName) {
    return createQueue().wrapFuture(client.readCommittedSequence(consumerName, logName));
  }

  @Override
  public CompletableFuture<Void> dropConsumer(String name) {
    return createQueue().wrapFuture(client.dropConsumer(name));
  }

  @Override
  public CompletableFuture<ClusterTime> readClusterTime() {
    return createQueue().wrapFuture(client.readClusterTime());
  }

  @Override
  public CompletableFuture<Integer> readFeatureLevel() {
    return createQueue().wrapFuture(client.readFeatureLevel());
  }

  @Override
  public ClientMetrics getMetrics() {
    ClientMetrics metrics = client.getMetrics();
    return new ClientMetrics(
        metrics.committedAppendCount(),
        metrics.committedPayloadBytes(),
        metrics.rejectedAppendCount(),
        metrics.unknownAppendCount(),
        metrics.backpressureCount() + refusalCount.sum(),
        metrics.retransmissionCount(),
        metrics.openedWriterCount(),
        metrics.fencedWriterCount(),
        metrics.rollCount(),
        metrics.readRecordCount(),
        metrics.checksumFailureCount(),
        metrics.activeWriterCount(),
        metrics.pendingBytes());
  }

  @Override
  public List<AppendLatencyBucket> getAppendLatencyBuckets() {
    return client.getAppendLatencyBuckets();
  }

  @Override
  public List<LoopStallMetrics> getLoopStalls() {
    return client.getLoopStalls();
  }

  @Override
  public int getReadWindowBytes() {
    return client.getReadWindowBytes();
  }

  /** Completes on the thread that closes the client, which then waits for the executor. */
  @Override
  public CompletableFuture<PuffinException> waitForTermination() {
    return client.waitForTermination();
  }

  @Override
  public void close() {
    client.close();
    if (!ApplicationCalls.isIoThread() && !ApplicationCalls.isInQueuedCallback()) {
      executor.finishTasks(CLOSE_TIMEOUT);
    }
  }

  private CompletableFuture<LogWriter> wrapOpen(CompletableFuture<LogWriter> open) {
    return createQueue()
        .wrapFuture(
            open,
            writer ->
                new QueuedWriter(
                    (WriterHandle) writer, createQueue(), maxPendingAppendsPerLog, refusalCount),
            LogWriter::close);
  }

  private CallbackQueue createQueue() {
    return new CallbackQueue(executor);
  }
}
