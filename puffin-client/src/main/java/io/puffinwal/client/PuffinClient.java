package io.puffinwal.client;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A connection to one cluster, shared by all logs of a process. Thread-safe.
 *
 * <pre>{@code
 * try (PuffinClient client = PuffinClient.createBuilder("host-a1:7400,host-b1:7400")
 *     .setClusterId(clusterId).setZone("a").build()) {
 *   LogWriter writer = client.openWriter("shard-17").join();
 *   long sequence = writer.appendRecord(payload).join();
 * }
 * }</pre>
 *
 * <p>Only {@link #close}, {@link LogConsumer#close}, {@link LogWriter#appendRecordBlocking} and
 * {@link RecordIterator} block. Without a {@linkplain PuffinClientBuilder#setCallbackExecutor
 * callback executor}, futures, callbacks and subscribers run on one of the client's I/O threads and
 * must not block it: there, waiting for an incomplete future of a client, or for one of its
 * dependent stages, throws {@link IllegalStateException}. Completing or cancelling a future does
 * not affect its operation.
 *
 * <p>Every operation except an append fails with {@link RequestRefusedException} as soon as the
 * cluster refuses it permanently, and with {@link ClosedException} once the client is closed.
 * Unless it is a tail or waits for a condition, it also fails with {@link UnavailableException}
 * after the {@linkplain PuffinClientBuilder#setOperationTimeout operation timeout}. A log name has
 * 1 to 255 bytes of UTF-8 without control characters; any other name causes an {@link
 * IllegalArgumentException}.
 */
public interface PuffinClient extends AutoCloseable {
  /**
   * Returns a builder with default settings.
   *
   * @param endpoints comma-separated {@code host:port} addresses of one or more storage nodes; the
   *     client learns the others from them
   */
  static PuffinClientBuilder createBuilder(String endpoints) {
    return new PuffinClientBuilder(endpoints);
  }

  /**
   * Takes ownership of a log at an epoch above all that have opened it, and creates the log if it
   * does not exist. Fences every earlier writer and settles each of its appends as committed or
   * absent.
   *
   * <p>A call that fails may still have fenced the previous writer. Reopening a deleted log creates
   * an empty log whose sequences continue after the deleted records.
   *
   * @return the writer; fails with {@link FencedException} if a concurrent open wins
   */
  CompletableFuture<LogWriter> openWriter(String name);

  /**
   * Like {@link #openWriter(String)}, at the application's own fencing token. An epoch can be used
   * by one call only, whether or not that call succeeds.
   *
   * <p>The writer's epoch is the token, with one exception. After a restore, an open without a
   * token skips to a very high epoch. The log still accepts small tokens in their order, and adds
   * the skipped amount to them. Resolve appends by {@link LogWriter#getEpoch}, which covers both
   * cases.
   *
   * @param epoch from 1 to 2^62
   * @return the writer; fails with {@link FencedException} unless {@code epoch} exceeds every epoch
   *     that has opened the log
   */
  CompletableFuture<LogWriter> openWriter(String name, long epoch);

  /**
   * Like {@link #openWriter(String)}, but fences only when {@code release} has completed or failed,
   * or after half of the operation timeout. Its first round trip overlaps that wait.
   *
   * @param release completes when the previous owner has committed its appends and stopped
   */
  default CompletableFuture<LogWriter> openWriterAfter(String name, CompletionStage<?> release) {
    return release
        .handle((result, failure) -> name)
        .thenCompose(this::openWriter)
        .toCompletableFuture();
  }

  /**
   * Starts to read a log as its next owner. Never fences.
   *
   * @param startSequenceInclusive the truncation point, or the sequence after your snapshot
   * @param pageHandler receives non-empty lists of consecutive records, where subscribers run
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default LogStandby openStandby(
      String name, long startSequenceInclusive, Consumer<List<LogRecord>> pageHandler) {
    throw createUnsupportedException("openStandby");
  }

  /**
   * Like {@link #openStandby}, for a state with the records below {@code start}. The standby fails
   * with {@link ClosedException} if the log has lost one of them.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default LogStandby openStandbyAfter(
      String name, RecordPosition start, Consumer<List<LogRecord>> pageHandler) {
    throw createUnsupportedException("openStandbyAfter");
  }

  /**
   * Moves logs from their running owner to {@code standbys}, a few at a time, so that the owner
   * writes each log until its turn. In its turn a standby catches up, and then takes over as in
   * {@link LogStandby#takeOverLog(CompletionStage)}. Once a release has failed or timed out, all
   * remaining turns start. After three consecutive failures or a further timeout the owner is
   * presumed dead, and a log is fenced without its release unless that is requested in time.
   *
   * @param releaseLog asks the owner of the named log to stop appending, wait for {@link
   *     LogWriter#waitForCommit} and close its writer. It runs where the client's callbacks run
   * @return the future of each standby's writer, in the same order. A standby that fails to catch
   *     up is closed, and its log is not released
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default List<CompletableFuture<LogWriter>> handOverLogs(
      List<? extends LogStandby> standbys,
      Function<String, ? extends CompletionStage<?>> releaseLog) {
    throw createUnsupportedException("handOverLogs");
  }

  /**
   * Makes the first takeovers as fast as later ones: connects to the nodes, and takes over scratch
   * logs for about 20 s, until the JVM has compiled that path. It touches only the 128 logs named
   * {@code scratchLogPrefix + "puffin-warm-up-" + index}, which it leaves empty for the next call.
   * Its operations count in {@link #getMetrics}.
   *
   * @param scratchLogPrefix a prefix that this client may write and no consumer follows. Processes
   *     that warm up together on one prefix slow each other down
   * @return a future that fails like an open or an append; the client remains usable
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<Void> prepareTakeovers(String scratchLogPrefix) {
    return prepareTakeovers(scratchLogPrefix, ChronoUnit.FOREVER.getDuration());
  }

  /**
   * Like {@link #prepareTakeovers(String)}, but starts no scratch takeover after {@code
   * maxDuration}. One second loads the classes and compiles the most frequent methods.
   */
  default CompletableFuture<Void> prepareTakeovers(String scratchLogPrefix, Duration maxDuration) {
    throw createUnsupportedException("prepareTakeovers");
  }

  /** Returns a reader. Performs no I/O and never fences. */
  LogReader openReader(String name);

  /**
   * Determines the outcome of the append that the writer of {@code epoch} accepted at {@code
   * sequence}. Never fences. An answer never changes.
   *
   * @return the outcome; fails with {@link OutcomeUnknownException} while the append is not
   *     provably committed and no later epoch has finished opening the log, with {@link
   *     OutcomeExpiredException} if the epoch has no retained records, is not among the last 256
   *     that wrote any, and ended before the outcome retention period or before 100,000 later ones,
   *     and with {@link LogNotFoundException} if the log was never created
   */
  CompletableFuture<AppendOutcome> resolveAppend(String name, long epoch, long sequence);

  /**
   * Returns the sorted names of the logs that start with {@code prefix} and that this client may
   * read. A log that is created or deleted concurrently may or may not be listed.
   */
  CompletableFuture<List<String>> listLogs(String prefix);

  /**
   * Returns a log's range, its segments and the state of each replica. Never fences.
   *
   * @return the description; fails with {@link LogNotFoundException} if the log does not exist
   */
  CompletableFuture<LogDescription> describeLog(String name);

  /**
   * Registers a consumer of the logs whose names start with {@code logPrefix}, unless it is
   * registered, and starts to read at its committed cursors. In a log without a cursor, it starts
   * at the first record that is still stored. A call that fails may still have registered the
   * consumer.
   *
   * @param name follows the rules of a log name; at most 250 bytes together with {@code logPrefix}
   * @return the consumer; fails with {@link RequestRefusedException} if {@code name} is registered
   *     with another prefix, and with {@link ConsumerExpiredException} until an expired one is
   *     dropped
   */
  CompletableFuture<LogConsumer> openConsumer(String name, String logPrefix);

  /**
   * Like {@link #openConsumer}, for an instance that reads only the slots that it is assigned, and
   * can report the changes of their logs. Both kinds of instance share a name's registration.
   *
   * @return the consumer; also fails with {@link RequestRefusedException} if {@code options} need a
   *     higher feature level
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<EventConsumer> openEventConsumer(
      String name, String logPrefix, ConsumerOptions options) {
    throw createUnsupportedException("openEventConsumer");
  }

  /** Returns the registered consumers, sorted by name. */
  CompletableFuture<List<ConsumerInfo>> listConsumers();

  /**
   * Like {@link #listConsumers}, with the owner and the state of each.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<List<ConsumerDescription>> describeConsumers() {
    throw createUnsupportedException("describeConsumers");
  }

  /**
   * Returns the cursor and the lag of a consumer in each of its logs, sorted by log name. Queries
   * each log.
   *
   * @return the cursors; fails with {@link ConsumerNotFoundException} if it is not registered, with
   *     {@link ConsumerExpiredException} if it has expired, and with {@link
   *     RequestRefusedException} unless this client may read its whole prefix
   */
  CompletableFuture<List<ConsumerCursor>> listConsumerCursors(String consumerName);

  /**
   * Like {@link #listConsumerCursors}, for all consumers whose prefix equals {@code logPrefix}.
   * Queries each log only once. Expired consumers have no cursors, and are omitted.
   *
   * @throws UnsupportedOperationException only in an application's own implementation, such as a
   *     test double
   */
  default CompletableFuture<List<ConsumerCursor>> listPrefixCursors(String logPrefix) {
    throw createUnsupportedException("listPrefixCursors");
  }

  /**
   * Returns the cursor of each consumer of a log, sorted by consumer name. Those with a positive
   * {@link ConsumerCursor#getHeldRecordCount} hold the log's space.
   *
   * @return the cursors; fails with {@link LogNotFoundException} if the log does not exist
   */
  CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName);

  /**
   * Returns the sequence after the last record that a consumer has committed in a log, or 0. Unlike
   * {@link ConsumerCursor#sequence}, it excludes records that the consumer may skip, and it
   * outlasts the log's deletion.
   *
   * @return the sequence; fails like {@link #listConsumerCursors} unless the consumer is registered
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<Long> readCommittedSequence(String consumerName, String logName) {
    throw createUnsupportedException("readCommittedSequence");
  }

  /**
   * Removes a consumer and its cursors. Its running instances stop, and the nodes release the
   * records that it held. A call that fails may still take effect.
   *
   * @return a future that fails with {@link ConsumerNotFoundException} if it is not registered
   */
  CompletableFuture<Void> dropConsumer(String name);

  /**
   * Reads the cluster's time at a moment after this call. It needs a request only while the
   * client's clock is unconfirmed. Below feature level 6, that request needs the right to read a
   * log named {@code clock}, which need not exist.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<ClusterTime> readClusterTime() {
    throw createUnsupportedException("readClusterTime");
  }

  /**
   * Reads the cluster's feature level as this client knows it, which can lag behind a raise. It is
   * 0 in an implementation that does not know it, such as a test double.
   */
  default CompletableFuture<Integer> readFeatureLevel() {
    return CompletableFuture.completedFuture(0);
  }

  /** Returns the current values of the client's counters and gauges. */
  ClientMetrics getMetrics();

  /**
   * Returns the histogram of append latency with each bucket's time per stage, fastest first. It is
   * empty in an implementation that measures nothing, such as a test double.
   */
  default List<AppendLatencyBucket> getAppendLatencyBuckets() {
    return List.of();
  }

  /**
   * Returns the stalls of the writers' I/O threads, sorted by cause. It is empty in an
   * implementation that measures nothing, such as a test double.
   */
  default List<LoopStallMetrics> getLoopStalls() {
    return List.of();
  }

  /**
   * Returns how many bytes the replays of one I/O thread may have in flight now. A replay's rate is
   * at most that per round trip; see {@link PuffinClientBuilder#setMinReadWindowBytes}. It is 0 in
   * an implementation that measures nothing.
   */
  default int getReadWindowBytes() {
    return 0;
  }

  /**
   * Returns a future that completes when this client starts to close: after {@link #close}, or by
   * itself after an internal error. Its value is the exception with which operations then fail.
   * Every call returns the same future, which no caller can complete or cancel.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<PuffinException> waitForTermination() {
    throw createUnsupportedException("waitForTermination");
  }

  /**
   * Closes all writers as {@link LogWriter#close} does, fails pending operations and streams, and
   * releases the connections and threads. Waits for that unless it is called on an I/O thread. If a
   * callback blocks an I/O thread for 10 s, it interrupts that thread and returns.
   */
  @Override
  void close();

  private UnsupportedOperationException createUnsupportedException(String methodName) {
    return new UnsupportedOperationException(methodName + " is not implemented by " + getClass());
  }
}
