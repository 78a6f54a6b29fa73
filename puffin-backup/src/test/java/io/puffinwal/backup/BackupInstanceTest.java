package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.ownership.Snapshot;
import io.puffinwal.ownership.SnapshotStore;
import io.puffinwal.ownership.internal.group.SnapshotLogNames;
import io.puffinwal.restore.SourceLog;
import io.puffinwal.testkit.TestCluster;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Instances on a real cluster. */
@Tag("slow")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupInstanceTest {
  private static final class UnreliableStore extends MemoryStore {
    volatile boolean isDown;
    volatile boolean ignoresConditions;

    /** Runs before each write, with its key. */
    volatile Consumer<String> beforeCreation = _ -> {};

    UnreliableStore(NavigableMap<String, byte[]> objects) {
      super(objects);
    }

    @Override
    public boolean createObject(String key, byte[] content) throws IOException {
      beforeCreation.accept(key);
      if (isDown) {
        throw new IOException("Injected failure");
      }
      return super.createObject(key, content) || ignoresConditions;
    }
  }

  private final TestCluster cluster = TestCluster.start();
  private final PuffinClient client =
      cluster.createClientBuilder().setOperationTimeout(Duration.ofMinutes(1)).build();
  private final UnreliableStore store = new UnreliableStore(new ConcurrentSkipListMap<>());
  private final List<BackupInstance> instances = new ArrayList<>();

  @AfterEach
  void closeCluster() {
    instances.forEach(BackupInstance::close);
    client.close();
    cluster.close();
  }

  @Test
  void clusterHoldsTruncatedRecordsWhileTheStoreOrEveryInstanceIsDown() throws Exception {
    startInstance("ledger/", null).close();
    appendAndTruncate("ledger/0", 3);
    BackupInstance instance = startInstance("ledger/", null);
    waitForWatermark();
    store.isDown = true;
    appendAndTruncate("ledger/0", 3);
    appendAndTruncate("ledger/new", 2);
    waitUntil(() -> instance.getMetrics().uploadFailureCount() > EventConsumer.SLOT_COUNT);
    assertThat(client.listLogCursors("ledger/new").join().getFirst().getHeldRecordCount())
        .isEqualTo(2);

    store.isDown = false;
    waitForWatermark();

    assertThat(readSequences("ledger/0")).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    assertThat(readSequences("ledger/new")).containsExactly(0L, 1L);
    waitUntil(() -> client.listLogCursors("ledger/0").join().getFirst().sequence() == 6);
  }

  @Test
  void instancesDivideTheShardsAndHandThemOver() throws Exception {
    BackupInstance first = startInstance("", null);
    BackupInstance second = startInstance("", null);
    int logCount = 0;
    while (first.getMetrics().shardCount() != 32 || second.getMetrics().shardCount() != 32) {
      appendAndTruncate("log-" + logCount++ % 100, 1);
      Thread.sleep(20);
    }

    first.close();
    waitForWatermark();

    assertThat(second.getMetrics().shardCount()).isEqualTo(EventConsumer.SLOT_COUNT);
    assertThat(Backup.open(store).readStatus().recordCount()).isEqualTo(logCount);
    assertThat(Backup.open(store).verifyObjects(List.of(), null, _ -> {}).problems()).isEmpty();
  }

  @Test
  void instanceThatAloneCannotWriteLeavesItsShardsUntilItCan() throws Exception {
    var ownStore = new UnreliableStore(store.objects);
    BackupInstance failing = startInstance(ownStore, "ledger/", null);
    BackupInstance healthy = startInstance("ledger/", null);
    waitUntil(() -> healthy.getMetrics().shardCount() == EventConsumer.SLOT_COUNT / 2);

    ownStore.isDown = true;
    appendAndTruncate("ledger/0", 2);
    waitForWatermark();

    assertThat(healthy.getMetrics().shardCount()).isEqualTo(EventConsumer.SLOT_COUNT);
    ownStore.isDown = false;
    waitUntil(() -> healthy.getMetrics().shardCount() == EventConsumer.SLOT_COUNT / 2);
    waitForWatermark();
    assertThat(failing.getMetrics().shardCount()).isEqualTo(EventConsumer.SLOT_COUNT / 2);
    assertThat(readSequences("ledger/0")).containsExactly(0L, 1L);
    assertThat(Backup.open(store).verifyObjects(List.of(), null, _ -> {}).problems()).isEmpty();
  }

  @Test
  void instanceWhoseWritesNeverReturnLeavesItsShardsUntilTheyDo() throws Exception {
    var ownStore = new UnreliableStore(store.objects);
    startInstance(ownStore, "ledger/", null);
    BackupInstance healthy = startInstance("ledger/", null);
    waitUntil(() -> healthy.getMetrics().shardCount() == EventConsumer.SLOT_COUNT / 2);
    var response = new CompletableFuture<Void>();

    ownStore.beforeCreation = _ -> response.join();
    try {
      waitUntil(() -> healthy.getMetrics().shardCount() == EventConsumer.SLOT_COUNT);
    } finally {
      response.complete(null);
    }

    waitUntil(() -> healthy.getMetrics().shardCount() == EventConsumer.SLOT_COUNT / 2);
    assertThat(Backup.open(store).verifyObjects(List.of(), null, _ -> {}).problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"openEventConsumer,0", "openEventConsumer,1", "openWriter,0", "dropConsumer,0"})
  void refusedStartOfATimelineChangesNothing(String methodName, int permittedCallCount)
      throws Exception {
    startInstance("ledger/", null).close();
    List<ConsumerInfo> expectedConsumers = client.listConsumers().join();
    List<String> expectedKeys = List.copyOf(store.objects.keySet());
    PuffinClient refusedClient = createRefusedClient(methodName, permittedCallCount);
    var settings = new BackupSettings("other/", "_snapshots/", 2, Duration.ofSeconds(1), null);

    assertThatThrownBy(
            () -> BackupInstance.start(refusedClient, cluster.getClusterId(), store, settings))
        .hasMessageContaining("Injected refusal");

    assertThat(client.listConsumers().join()).isEqualTo(expectedConsumers);
    assertThat(store.objects.keySet()).containsExactlyElementsOf(expectedKeys);
  }

  @Test
  void timelineStartsOnceItHasDroppedTheLogConsumerOfItsPredecessor() throws Exception {
    BackupInstance first = startInstance("ledger/", null);
    first.close();
    var settings = new BackupSettings("ledger/", "_snapshots/g/", 2, Duration.ofSeconds(1), null);

    instances.add(
        BackupInstance.start(
            createRefusedClient("dropConsumer", 1), cluster.getClusterId(), store, settings));

    assertThat(Backup.listTimelines(store)).containsExactly(1, 2);
    assertThat(client.listConsumers().join())
        .map(ConsumerInfo::name)
        .containsAll(instances.getLast().getConsumerNames())
        .doesNotContain(first.getConsumerNames().getFirst());
  }

  @Test
  void startThatFailsBeforeItsTimelineIsStoredLeavesItsConsumersToTheNext() throws Exception {
    store.beforeCreation = key -> store.isDown = key.startsWith("timelines/");
    assertThatThrownBy(() -> startInstance("ledger/", null)).isInstanceOf(IOException.class);
    store.beforeCreation = _ -> store.isDown = false;

    BackupInstance next = startInstance("ledger/", null);

    assertThat(client.listConsumers().join())
        .map(ConsumerInfo::name)
        .isEqualTo(next.getConsumerNames());
    assertThat(store.listObjects("candidates/", "")).isEmpty();
  }

  @Test
  void startDropsTheConsumersOfACandidateWhoseTimelineHasAnotherId() throws Exception {
    failStartAtTimelineWrite(1);
    new Timeline(
            1,
            UUID.randomUUID(),
            cluster.getClusterId(),
            "ledger/",
            BackupSettings.DEFAULT_SNAPSHOT_PREFIX,
            8,
            16)
        .createTimeline(store);

    BackupInstance next = startInstance("ledger/", null);

    assertThat(client.listConsumers().join())
        .map(ConsumerInfo::name)
        .isEqualTo(next.getConsumerNames());
    assertThat(store.listObjects("candidates/", "")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "KI-532: only a start with the same prefixes finds the candidate",
      withExceptions = AssertionError.class)
  void startWithAnotherPrefixDropsTheConsumersOfAnInterruptedStart() throws Exception {
    failStartAtTimelineWrite(1);

    BackupInstance next = startInstance("other/", null);

    assertThat(client.listConsumers().join())
        .map(ConsumerInfo::name)
        .isEqualTo(next.getConsumerNames());
  }

  @Test
  @ExpectedToFail(
      value = "KI-532: a start drops the earlier consumers before it writes its timeline",
      withExceptions = AssertionError.class)
  void startThatCannotWriteItsTimelineKeepsTheEarlierConsumers() throws Exception {
    BackupInstance first = startInstance("ledger/", null);
    first.close();

    failStartAtTimelineWrite(2);

    assertThat(client.listConsumers().join())
        .map(ConsumerInfo::name)
        .containsAll(first.getConsumerNames());
  }

  @Test
  void startThatLosesItsTimelineNumberDropsItsConsumers() throws Exception {
    var winner =
        new Timeline(1, UUID.randomUUID(), cluster.getClusterId(), "other/", "_snapshots/", 8, 16);
    var winnerStore = new MemoryStore();
    winner.createTimeline(winnerStore);
    store.beforeCreation =
        key -> {
          if (key.startsWith("timelines/")) {
            store.objects.putAll(winnerStore.objects);
          }
        };

    assertThatThrownBy(() -> startInstance("ledger/", null))
        .hasMessageContaining("other logs")
        .hasMessageNotContaining("--timeline");

    assertThat(client.listConsumers().join()).isEmpty();
  }

  @Test
  void storeHasOnlyTheSnapshotsOfItsOwnLogsWithLongNames() throws Exception {
    String ownLog = "ledger/" + "x".repeat(245);
    String foreignLog = "other/" + "x".repeat(245);
    SnapshotStore snapshots = SnapshotStore.createDefault(client, "g");
    for (String logName : List.of(ownLog, foreignLog)) {
      appendRecords(logName, 1);
      snapshots.saveSnapshot(logName, new Snapshot(1, new byte[1])).join();
    }
    startInstance("ledger/", null);
    String ownSnapshotLog = new SnapshotLogNames("g").getSnapshotLog(ownLog);
    List<String> expectedLogs = List.of(ownSnapshotLog + " [0,1) 1", ownLog + " [0,1) 1");

    waitUntil(() -> describeLogs("").containsAll(expectedLogs));

    assertThat(describeLogs(ownLog)).isEqualTo(expectedLogs);
    assertThat(client.listLogs("_snapshots/").join())
        .filteredOn(name -> !name.equals(ownSnapshotLog))
        .singleElement()
        .satisfies(
            name ->
                assertThatExceptionOfType(BackupException.class)
                    .isThrownBy(() -> readSequences(name)));
  }

  @Test
  @ExpectedToFail(
      value =
          "KI-401: a name of feature level 6 does not show whether its log has the backup's prefix",
      withExceptions = AssertionError.class)
  void storeLacksTheLegacySnapshotsOfAnotherPrefixsLogWithALongName() throws Exception {
    String digestLog = "_snapshots/g/" + SnapshotLogNames.computeDigest("other/" + "x".repeat(245));
    appendRecords(digestLog, 1);
    startInstance("ledger/", null);
    waitForWatermark();

    assertThatExceptionOfType(BackupException.class).isThrownBy(() -> readSequences(digestLog));
  }

  @Test
  void restorePointHasTruncationsDeletionsEpochsAndTheSnapshotsOfItsLogs() throws Exception {
    appendAndTruncate("ledger/old", 2);
    appendAndTruncate("ledger/gone", 1).deleteLog().join();
    startInstance("ledger/", null);
    String digestLog = "_snapshots/g/" + SnapshotLogNames.computeDigest("ledger/old");
    for (String name :
        List.of("ledger/0", "_snapshots/g/ledger/0", digestLog, "_snapshots/g/other", "other")) {
      appendAndTruncate(name, 3);
    }
    client.openWriter("ledger/empty", 77).join();
    appendAndTruncate("ledger/deleted", 1).deleteLog().join();
    appendAndTruncate("ledger/again", 1).deleteLog().join();
    client.openWriter("ledger/again").join().appendRecord(new byte[1]).join();

    waitUntil(
        () ->
            describeLogs("")
                .equals(
                    List.of(
                        digestLog + " [3,3) 1",
                        "_snapshots/g/ledger/0 [3,3) 1",
                        "ledger/0 [3,3) 1",
                        "ledger/again [1,2) 2",
                        "ledger/deleted deleted",
                        "ledger/empty [0,0) 77",
                        "ledger/gone deleted",
                        "ledger/old [2,2) 1")));
    assertThat(describeLogs("ledger/0"))
        .containsExactly("_snapshots/g/ledger/0 [3,3) 1", "ledger/0 [3,3) 1");
    assertThat(describeLogs("ledger/old"))
        .containsExactly(digestLog + " [3,3) 1", "ledger/old [2,2) 1");
    waitUntil(() -> client.listLogCursors("_snapshots/g/other").join().getFirst().sequence() == 3);
    assertThatThrownBy(() -> Backup.open(store).planRestore(Instant.EPOCH, ""))
        .hasMessageContaining("starts after");
  }

  @Test
  void instanceThatPausesAcrossACompactionReadsItsShardAgain() throws Exception {
    Timeline timeline =
        new Timeline(
                1,
                UUID.randomUUID(),
                cluster.getClusterId(),
                "ledger/",
                LogSelection.SNAPSHOT_ROOT,
                8,
                16)
            .createTimeline(store);
    var shard = new Shard(store, timeline, EventConsumer.computeSlot("ledger/0"));
    appendRecords("ledger/0", 3);
    var pause = new CompletableFuture<Void>();
    var resumption = new CompletableFuture<Void>();
    store.beforeCreation =
        key -> {
          if (key.startsWith(shard.getUploadDirectory()) && pause.complete(null)) {
            resumption.join();
          }
        };
    startInstance("ledger/", null);
    pause.join();
    var successor = new ShardUploader(shard, new ModelCluster(new Random(1)));
    for (int count = 0; count < timeline.shortRunLength(); count++) {
      successor.uploadEvents(List.of());
    }
    var compactor = new Compactor(shard, Compactor.Limits.DEFAULT);
    compactor.runStep(Compactor.Expiry.NEVER);
    compactor.runStep(Compactor.Expiry.NEVER);
    assertThat(store.listObjects(shard.getUploadDirectory(), "")).isEmpty();

    resumption.complete(null);
    waitForWatermark();

    assertThat(readSequences("ledger/0")).containsExactly(0L, 1L, 2L);
    assertThat(Backup.open(store).verifyObjects(List.of(), null, _ -> {}).problems()).isEmpty();
  }

  @Test
  void refusesAStoreThatItCannotContinue() throws Exception {
    BackupInstance instance = startInstance("ledger/", null);
    waitUntil(() -> instance.getMetrics().uploadCount() > 0);
    instance.close();

    assertThatThrownBy(() -> startInstance("other/", null)).hasMessageContaining("other logs");
    assertThatThrownBy(() -> startInstance("ledger/", 3)).hasMessageContaining("start the next");
    assertThatThrownBy(
            () ->
                BackupInstance.start(
                    client, UUID.randomUUID(), store, BackupSettings.createDefault("ledger/")))
        .hasMessageContaining("another cluster");
    store.ignoresConditions = true;
    assertThatThrownBy(() -> startInstance("ledger/", null)).hasMessageContaining("If-None-Match");
    store.ignoresConditions = false;
    client.dropConsumer(instance.getConsumerNames().getFirst()).join();
    assertThatThrownBy(() -> startInstance("ledger/", null)).hasMessageContaining("--timeline 2");

    BackupInstance next = startInstance("ledger/", 2);

    assertThat(client.listConsumers().join())
        .map(ConsumerInfo::name)
        .isEqualTo(next.getConsumerNames());
    assertThat(Backup.listTimelines(store)).containsExactly(1, 2);
  }

  @Test
  void instanceStopsAfterARollbackOfTheStoreAndANewTimelineCopiesTheRecordsAgain()
      throws Exception {
    BackupInstance first = startInstance("ledger/", null);
    appendRecords("ledger/0", 2);
    waitForWatermark();
    first.close();
    Map<String, byte[]> olderCopy = Map.copyOf(store.objects);
    BackupInstance second = startInstance("ledger/", null);
    appendRecords("ledger/0", 2);
    waitUntil(() -> client.listLogCursors("ledger/0").join().getFirst().sequence() == 4);
    second.close();
    restoreStore(olderCopy);

    assertThatThrownBy(() -> startInstance("ledger/", null).waitForTermination().join())
        .hasMessageContainingAll("log=ledger/0 sequences=[2,4)", "--timeline 2");

    instances.removeLast().close();
    startInstance("ledger/", 2);
    waitForWatermark();
    assertThat(readSequences("ledger/0")).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void instanceStopsAfterARollbackOfTheStoreThatLostOnlyADeletedLog() throws Exception {
    BackupInstance first = startInstance("ledger/", null);
    waitForWatermark();
    first.close();
    Map<String, byte[]> olderCopy = Map.copyOf(store.objects);
    BackupInstance second = startInstance("ledger/", null);
    appendRecords("ledger/deleted", 2).deleteLog().join();
    assertThat(readSequences("ledger/deleted")).containsExactly(0L, 1L);
    second.close();
    restoreStore(olderCopy);

    assertThatThrownBy(() -> startInstance("ledger/", null).waitForTermination().join())
        .hasMessageContainingAll("log=ledger/deleted sequences=[0,2)", "--timeline 2");
  }

  @Test
  void runningInstanceStopsAtAMissingUploadAndDoesNotStartAgain() throws Exception {
    Timeline timeline =
        new Timeline(
                1,
                UUID.randomUUID(),
                cluster.getClusterId(),
                "ledger/",
                LogSelection.SNAPSHOT_ROOT,
                8,
                16)
            .createTimeline(store);
    var shard = new Shard(store, timeline, 0);
    String lostKey = shard.getKey(new RunId(1, 1));
    store.beforeCreation =
        key -> {
          if (key.equals(shard.getKey(new RunId(4, 4)))) {
            store.objects.remove(lostKey);
          }
        };

    assertThatThrownBy(() -> startInstance("ledger/", null).waitForTermination().join())
        .hasMessageContainingAll(lostKey, "--timeline 2");
    assertThatThrownBy(() -> startInstance("ledger/", null))
        .hasMessageContainingAll(lostKey, "--timeline 2");
  }

  @Test
  void nextTimelineDropsTheConsumersOfOneThatHasLostItsDescription() throws Exception {
    BackupInstance first = startInstance("ledger/", null);
    waitUntil(() -> first.getMetrics().uploadCount() > 0);
    first.close();
    store.objects.remove("timelines/000001");

    BackupInstance next = startInstance("ledger/", 2);

    assertThat(client.listConsumers().join())
        .map(ConsumerInfo::name)
        .isEqualTo(next.getConsumerNames());
  }

  /** Returns a client that refuses one call of {@code methodName}. */
  private PuffinClient createRefusedClient(String methodName, int permittedCallCount) {
    var callCount = new AtomicInteger();
    InvocationHandler refuseOneCall =
        (_, method, arguments) ->
            method.getName().startsWith(methodName)
                    && callCount.getAndIncrement() == permittedCallCount
                ? CompletableFuture.failedFuture(new RequestRefusedException("Injected refusal"))
                : method.invoke(client, arguments);
    return (PuffinClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {PuffinClient.class}, refuseOneCall);
  }

  private void failStartAtTimelineWrite(int timelineNumber) {
    store.beforeCreation = key -> store.isDown = key.startsWith("timelines/");
    assertThatThrownBy(() -> startInstance("ledger/", timelineNumber))
        .isInstanceOf(IOException.class);
    store.beforeCreation = _ -> {};
    store.isDown = false;
  }

  private void restoreStore(Map<String, byte[]> objects) {
    store.objects.clear();
    store.objects.putAll(objects);
  }

  private BackupInstance startInstance(String logPrefix, @Nullable Integer timeline)
      throws IOException {
    return startInstance(store, logPrefix, timeline);
  }

  private BackupInstance startInstance(
      ObjectStore target, String logPrefix, @Nullable Integer timeline) throws IOException {
    var settings =
        new BackupSettings(
            logPrefix,
            BackupSettings.DEFAULT_SNAPSHOT_PREFIX,
            timeline,
            Duration.ofMillis(300),
            null);
    instances.add(BackupInstance.start(client, cluster.getClusterId(), target, settings));
    return instances.getLast();
  }

  private LogWriter appendRecords(String logName, int recordCount) {
    LogWriter writer = client.openWriter(logName).join();
    for (int index = 0; index < recordCount; index++) {
      writer.appendRecord(new byte[100]).join();
    }
    return writer;
  }

  private LogWriter appendAndTruncate(String logName, int recordCount) {
    LogWriter writer = appendRecords(logName, recordCount);
    writer.truncateLog(writer.getCommittedEndSequence()).join();
    return writer;
  }

  private List<Long> readSequences(String logName) throws IOException {
    List<LogRecord> records = new ArrayList<>();
    Backup.open(store).iterateRecords(logName).forEachRemaining(records::add);
    return records.stream().map(LogRecord::sequence).toList();
  }

  private List<String> describeLogs(String logPrefix) throws IOException {
    if (Backup.open(store).readStatus().watermark() == null) {
      return List.of();
    }
    return Backup.open(store).planRestore(null, logPrefix).listLogs().stream()
        .map(BackupInstanceTest::describeLog)
        .sorted()
        .toList();
  }

  private static String describeLog(SourceLog log) {
    return log.isDeleted()
        ? log.name() + " deleted"
        : "%s [%d,%d) %d"
            .formatted(log.name(), log.truncationPoint(), log.endSequence(), log.lastEpoch());
  }

  private void waitForWatermark() throws Exception {
    Instant now = Instant.now();
    waitUntil(
        () -> {
          Instant watermark = Backup.open(store).readStatus().watermark();
          return watermark != null && watermark.isAfter(now);
        });
  }

  private void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      instances.forEach(instance -> instance.waitForTermination().getNow(null));
      Thread.sleep(200);
    }
  }
}
