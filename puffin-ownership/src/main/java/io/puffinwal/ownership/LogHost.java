package io.puffinwal.ownership;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.internal.group.Worker;
import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.TaskLimiter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** The workers of one member's logs, and what they share. Its fields are thread-safe. */
final class LogHost<S extends LogState> implements Worker.Factory {
  /**
   * The threads that run application code.
   *
   * @param callbackThreadCount the assumed number of threads of {@code callbacks}
   * @param abandonedCalls fails the futures of a blocked log, and so runs their stages
   */
  record Executors(
      Executor callbacks, int callbackThreadCount, Executor storeCalls, Executor abandonedCalls) {}

  /** The application's choices. */
  record Settings<S>(
      Function<String, S> stateFactory,
      SnapshotStore snapshotStore,
      long snapshotIntervalBytes,
      Executors executors,
      Duration callbackTimeout) {}

  /** A load that blocks delays the others by at most this. */
  private static final Duration LOAD_PERMIT_TIMEOUT = Duration.ofSeconds(5);

  private static final int CHECKS_PER_CALLBACK_TIMEOUT = 8;

  final PuffinClient client;
  final GroupLoop loop;
  final Settings<S> settings;
  final Map<String, ServedLog<S>> servedLogByName = new ConcurrentHashMap<>();

  final StandbyPacer standbyPacer;

  /** Leaves half of the callback threads to the served logs while many states are being loaded. */
  final TaskLimiter loadLimiter;

  final BlockedCalls blockedCallbacks;

  /** The logs whose last {@code writeSnapshot} on this member has exceeded the callback timeout. */
  final Set<String> timedOutSnapshotLogs = ConcurrentHashMap.newKeySet();

  /** Bounds the memory of the snapshots that are being saved. */
  final TaskLimiter snapshotLimiter;

  /** The same for small states, of which a shortage can make thousands due at once. */
  final TaskLimiter smallSnapshotLimiter;

  final SnapshotMonitor snapshotMonitor;

  final LongAdder replayedPageCount = new LongAdder();
  final LongAdder takeoverCount = new LongAdder();
  final LongAdder snapshotCount = new LongAdder();
  final FailureRecorder failures = new FailureRecorder();

  private final StoreCaller storeCaller;

  // Confined to the loop.
  private final TaskScope scope;
  private final Set<LogWorker<S>> workers = new LinkedHashSet<>();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private boolean isClosing;

  LogHost(PuffinClient client, GroupLoop loop, Settings<S> settings) {
    this.client = client;
    this.loop = loop;
    this.settings = settings;
    scope = new TaskScope(loop, loop);
    standbyPacer = new StandbyPacer(loop);
    loadLimiter =
        new TaskLimiter(loop, settings.executors().callbackThreadCount() / 2, LOAD_PERMIT_TIMEOUT);
    blockedCallbacks = new BlockedCalls(loop);
    storeCaller = new StoreCaller(scope, settings.executors().storeCalls());
    snapshotLimiter = new TaskLimiter(loop, 4, StoreCaller.TIMEOUT);
    smallSnapshotLimiter = new TaskLimiter(loop, 32, StoreCaller.TIMEOUT);
    snapshotMonitor = new SnapshotMonitor(scope);
    // Counting checks instead of time ignores a pause of the whole process.
    scope.schedulePeriodically(
        settings.callbackTimeout().toNanos() / CHECKS_PER_CALLBACK_TIMEOUT,
        () ->
            List.copyOf(workers)
                .forEach(worker -> worker.checkProgress(CHECKS_PER_CALLBACK_TIMEOUT)));
  }

  @Override
  public Worker createWorker(String logName, Worker.Listener listener) {
    LogWorker<S> worker = new LogWorker<>(this, logName, listener);
    workers.add(worker);
    return worker;
  }

  /** Thread-safe. */
  void removeWorker(LogWorker<S> worker) {
    scope.execute(
        () -> {
          workers.remove(worker);
          checkEnd();
        });
  }

  /** Returns a future that completes when every closed worker has made its last callback. */
  CompletableFuture<Boolean> waitForWorkers() {
    isClosing = true;
    checkEnd();
    return end;
  }

  /** Counts the pages of takeovers and of the default store's snapshots. Thread-safe. */
  long countReadPages() {
    return replayedPageCount.sum()
        + (settings.snapshotStore() instanceof LogSnapshotStore store ? store.getPageCount() : 0);
  }

  /**
   * Returns a future with true once the store holds {@code snapshot}, or with false if it has kept
   * another. {@link SnapshotStore#saveSnapshot} succeeds in both cases. Thread-safe.
   */
  CompletableFuture<Boolean> saveSnapshot(String logName, Snapshot snapshot) {
    SnapshotStore store = settings.snapshotStore();
    if (store instanceof LogSnapshotStore logStore) {
      return storeCaller.callStore(logName, () -> logStore.trySaveSnapshot(logName, snapshot));
    }
    SnapshotIdentity identity = SnapshotIdentity.ofSnapshot(snapshot);
    return storeCaller
        .callStore(logName, () -> store.saveSnapshot(logName, snapshot))
        .thenCompose(saved -> loadSnapshot(logName))
        .thenApplyAsync(
            stored -> stored.filter(identity::matchesSnapshot).isPresent(),
            settings.executors().storeCalls());
  }

  /** Thread-safe. */
  CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName) {
    return storeCaller.callStore(logName, () -> settings.snapshotStore().loadSnapshot(logName));
  }

  private void checkEnd() {
    if (isClosing && workers.isEmpty()) {
      scope.close();
      end.complete(true);
    }
  }
}
