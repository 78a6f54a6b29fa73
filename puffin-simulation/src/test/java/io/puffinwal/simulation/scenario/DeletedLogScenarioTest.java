package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.DeletedLogPage;
import io.puffinwal.server.replica.DeletedLogSettings;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Deleted logs whose state is on disk only (R24). Pages are small, and only one is cached. */
@Tag("slow")
class DeletedLogScenarioTest extends Scenario {
  private static final int BATCH_LOG_COUNT = 8;
  private static final int LOG_COUNT = 200;
  private static final long EPOCH = 7;

  private final Map<LogHistory, AppendHistory> appendsByLog = new LinkedHashMap<>();

  @RepeatedTest(SEED_COUNT)
  void replicaCountLevelsOffAcrossAPowerLossOfAllNodes() {
    startWithDeletedLogs(1);

    cluster.listNodes().forEach(SimulatedNode::losePower);
    restartNodes();

    waitForEviction();
    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void restartDoesNotReturnEvictedLogsToMemory() {
    startWithDeletedLogs(1);
    long restoredCount = countPath(RarePath.DELETED_LOG_RESTORED);

    getVoter(ZONE_A).crash();
    restartNodes();

    assertThat(countPath(RarePath.DELETED_LOG_RESTORED)).isEqualTo(restoredCount);
  }

  @RepeatedTest(SEED_COUNT)
  void deletedLogsSurviveTheReplacementOfEveryDisk() {
    startWithDeletedLogs(1);

    for (SimulatedNode node : cluster.listNodes()) {
      node.wipeDisk();
      restartNodes();
      waitForEviction();
    }

    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void outdatedPagesOfEveryRolledBackDiskAreReplaced() {
    startWithDeletedLogs(1);
    Map<SimulatedNode, MemoryDisk.Snapshot> snapshots = new LinkedHashMap<>();
    cluster.listNodes().forEach(node -> snapshots.put(node, node.getDisk().createSnapshot()));
    createAndDeleteLogs(EPOCH + 1);
    waitForEviction();

    snapshots.forEach(
        (node, snapshot) -> {
          node.rollBackDisk(snapshot);
          restartNodes();
          waitForEviction();
        });

    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void joinOfARolledBackDiskKeepsFewDeletedLogsInMemory() {
    startWithDeletedLogs(
        createSettings(1).withSessionLimits(SessionLimits.EMBEDDED.withMaxJoinBytes(20 << 10)));
    // The snapshots must not hold the tombstones whose removal is not durable yet.
    runMillis(6000);
    Map<SimulatedNode, MemoryDisk.Snapshot> snapshots = new LinkedHashMap<>();
    cluster.listNodes().forEach(node -> snapshots.put(node, node.getDisk().createSnapshot()));
    createAndDeleteLogs(EPOCH + 1);
    waitForEviction();
    List<Integer> replicaCounts = new ArrayList<>();

    snapshots.forEach(
        (node, snapshot) -> {
          node.rollBackDisk(snapshot);
          node.start();
          waitUntil(
              () -> {
                replicaCounts.add(node.getGauges() == null ? 0 : node.getGauges().replicaCount());
                return node.isReady() && cluster.hasAllVoters();
              });
          runMillis(5000);
          waitForEviction();
        });

    assertThat(Collections.max(replicaCounts)).isBetween(BATCH_LOG_COUNT, LOG_COUNT / 3);
    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void deletedLogsMoveWithTheirPartition() {
    startWithDeletedLogs(2);

    for (int zoneIndex : List.of(ZONE_A, ZONE_B, ZONE_C)) {
      SimulatedNode spare = getSpare(zoneIndex);
      getVoter(zoneIndex).losePower();
      waitUntil(() -> getVoter(zoneIndex) == spare && getMember(zoneIndex).isVoter());
    }

    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void damagedPagesOfEveryZoneAreRestoredFromTheOthers() {
    startWithDeletedLogs(1);

    for (SimulatedNode node : cluster.listNodes()) {
      damagePages(node);
      waitUntil(() -> node.getGauges().repair().missingRecordCount() == 0);
      waitForEviction();
    }

    assertThat(countPath(RarePath.DAMAGED_STATE_FOUND)).isZero();
    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void damagedPagesOfTwoOfFiveZonesAreRestoredAfterAllNodesRestart() {
    startWithDeletedLogs(createSettings(1).withZoneCount(5));
    Runnable resumeRepair = dropMessages(matchType(MessageType.JOIN_READ));
    damagePages(getVoter(ZONE_A));
    damagePages(getVoter(ZONE_B));

    cluster.listNodes().forEach(SimulatedNode::crash);
    resumeRepair.run();
    restartNodes();

    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void nodeDoesNotVoteOnTheNamesOfADamagedPage() {
    startWithDeletedLogs(1);
    SimulatedWriter liveWriter = openWriter();
    Runnable resumeRepair = dropMessages(matchType(MessageType.JOIN_READ));
    damagePages(getVoter(ZONE_A));
    SimulatedClient client = startClient();
    disconnect(client, ZONE_B);

    Operation<SimulatedWriter> open = client.openWriter(appendsByLog.keySet().iterator().next(), 0);
    waitUntil(open::isDone);

    assertThat(open.getFailure()).isInstanceOf(UnavailableException.class);
    assertThat(getVoter(ZONE_A).getGauges().repair().missingRecordCount()).isPositive();
    assertThat(waitForValue(client.openWriter(log, 0)).getEpoch())
        .isGreaterThan(liveWriter.getEpoch());
    resumeRepair.run();
  }

  @RepeatedTest(SEED_COUNT)
  void listingDoesNotCountADamagedPageAsEmpty() {
    startWithDeletedLogs(1);
    Runnable allowJoinReads = dropMessages(matchType(MessageType.JOIN_READ));
    Runnable resumeRepair = suspendRepair();
    SimulatedClient owner = startClient();
    disconnect(owner, ZONE_C);
    waitForValue(owner.openWriter(log, 0));
    damagePages(getVoter(ZONE_A));
    SimulatedClient client = startClient();
    Runnable reconnect = disconnect(client, ZONE_B);

    var listing = client.listLogs();
    runMillis(2000);

    assertThat(listing.isDone()).as("listing from a damaged and a lagging zone").isFalse();
    reconnect.run();
    assertThat(waitForValue(listing)).hasSize(1);
    allowJoinReads.run();
    resumeRepair.run();
  }

  @RepeatedTest(SEED_COUNT)
  void readErrorIsNotRepairedFromAStaleAndARolledBackZone() {
    startWithDeletedLogs(1);
    // No disk mark is recorded, so zone C's rollback goes undetected.
    Runnable endOutage = cluster.getMetadata().addOutage(Host::isStorageNode);
    Runnable healB = isolateZone(ZONE_B);
    MemoryDisk.Snapshot snapshot = getVoter(ZONE_C).getDisk().createSnapshot();
    createAndDeleteLogs(EPOCH + 1);
    runMillis(5000);
    SimulatedNode node = getVoter(ZONE_A);
    Runnable endReadErrors = node.getDiskCondition().beginTransientReadErrors();
    damagePages(node, (fileName, offset) -> node.getDisk().setUnreadable(fileName, offset, 1));
    runMillis(10_000);
    assertThat(countPath(RarePath.DELETED_LOG_PAGE_DAMAGED)).isGreaterThan(5);

    cluster.listClients().forEach(this::killClient);
    getVoter(ZONE_C).rollBackDisk(snapshot);
    getVoter(ZONE_B).crash();
    healB.run();
    endOutage.run();
    cluster.listNodes().forEach(SimulatedNode::start);
    runMillis(10_000);
    endReadErrors.run();
    waitUntil(cluster::hasAllVoters);

    assertDeletedLogsAreRemembered();
  }

  @RepeatedTest(SEED_COUNT)
  void powerLossesDuringEvictionLoseNoState() {
    startWithDeletedLogs(1);

    for (int round = 1; round <= 8; round++) {
      createAndDeleteLogs(EPOCH + round);
      long evictedCount = countPath(RarePath.DELETED_LOG_EVICTED) + 20L * round;
      waitUntil(() -> countPath(RarePath.DELETED_LOG_EVICTED) >= evictedCount);
      cluster.listNodes().forEach(SimulatedNode::losePower);
      restartNodes();
    }

    assertDeletedLogsAreRemembered();
  }

  private void startWithDeletedLogs(int nodesPerZone) {
    startWithDeletedLogs(createSettings(nodesPerZone));
  }

  private void startWithDeletedLogs(ClusterSettings settings) {
    StoreSettings store =
        new StoreSettings(
            64 << 20, 256 << 10, 0, 1 << 20, Duration.ofSeconds(5), 64, Duration.ofSeconds(1));
    startCluster(
        settings
            .withStore(store)
            .withTombstoneGenerationInterval(Duration.ofSeconds(2))
            .withDeletedLogs(
                new DeletedLogSettings(BATCH_LOG_COUNT, Duration.ofSeconds(1), 1024, 0)));
    createAndDeleteLogs(EPOCH);
    waitForEviction();
  }

  /** Each call adds names between the existing ones, so that pages split. */
  private void createAndDeleteLogs(long epoch) {
    List<LogHistory> logs = new ArrayList<>(appendsByLog.keySet());
    for (int index = 0; index < (epoch == EPOCH ? LOG_COUNT : LOG_COUNT / 8); index++) {
      logs.add(cluster.getOracle().getLog("deleted-%d-%d".formatted(index, epoch)));
    }
    SimulatedClient client = startClient();
    for (SimulatedWriter writer : waitForAll(logs, deleted -> client.openWriter(deleted, epoch))) {
      appendsByLog.put(writer.getLog(), commitRecords(writer, 1).getFirst());
    }
    waitForAll(client.listWriters(), SimulatedWriter::deleteLog);
  }

  private <T, V> List<V> waitForAll(Collection<T> arguments, Function<T, Operation<V>> call) {
    List<Operation<V>> operations = arguments.stream().map(call).toList();
    return operations.stream().map(this::waitForValue).toList();
  }

  private void restartNodes() {
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(() -> cluster.listNodes().stream().allMatch(SimulatedNode::isReady));
    runMillis(5000);
  }

  private void waitForEviction() {
    waitUntil(
        () ->
            cluster.listNodes().stream()
                .allMatch(node -> node.getGauges().replicaCount() < BATCH_LOG_COUNT));
  }

  /** Flips a bit in each page, and waits until the scrub has found all of them. */
  private void damagePages(SimulatedNode node) {
    long initialCount = countPath(RarePath.DELETED_LOG_PAGE_DAMAGED);
    int pageCount = damagePages(node, (fileName, offset) -> node.flipBit(fileName, offset, 0));
    waitUntil(() -> countPath(RarePath.DELETED_LOG_PAGE_DAMAGED) >= initialCount + pageCount);
  }

  /** Damages a byte in every copy of each page, and returns the number of pages. */
  private int damagePages(SimulatedNode node, BiConsumer<String, Integer> damageByte) {
    List<StoredLog> pages =
        node.getStore().listLogs().stream()
            .filter(stored -> DeletedLogPage.isPageId(stored.getId()))
            .toList();
    List<String> payloads = new ArrayList<>();
    for (StoredLog page : pages) {
      long index = page.findStoredIndex(0);
      node.getStore()
          .readRecords(
              page,
              index,
              index + 1,
              1,
              SchedulingGroup.RECOVERY,
              new RequestScope(),
              record ->
                  payloads.add(
                      new String(record.copyPayloads().getFirst(), StandardCharsets.ISO_8859_1)));
    }
    waitUntil(() -> payloads.size() == pages.size());
    assertThat(pages).hasSizeGreaterThan(5);
    for (String fileName : node.getDisk().listFiles()) {
      String content = new String(node.getDisk().getContent(fileName), StandardCharsets.ISO_8859_1);
      for (String payload : payloads) {
        for (int offset = content.indexOf(payload);
            offset >= 0;
            offset = content.indexOf(payload, offset + 1)) {
          damageByte.accept(fileName, offset + payload.length() - 1);
        }
      }
    }
    return pages.size();
  }

  private void assertDeletedLogsAreRemembered() {
    SimulatedClient client = startClient();
    assertThat(waitForValue(client.listLogs())).isEmpty();
    assertThat(waitForAll(appendsByLog.values(), client::resolveAppend))
        .containsOnly(AppendOutcome.COMMITTED);
    for (LogHistory deleted : appendsByLog.keySet()) {
      Operation<SimulatedWriter> staleOpen =
          client.openWriter(deleted, deleted.getBounds().epoch());
      waitUntil(staleOpen::isDone);
      assertThat(staleOpen.getFailure()).isInstanceOf(FencedException.class);
    }
    for (SimulatedWriter writer : openAll(client, List.copyOf(appendsByLog.keySet()))) {
      assertThat(writer.getSettledEndSequence())
          .isEqualTo(appendsByLog.get(writer.getLog()).getSequence() + 1);
    }
    assertThat(waitForValue(client.listLogs())).hasSameSizeAs(appendsByLog.keySet());
    SimulatedWriter newWriter =
        waitForValue(client.openWriter(cluster.getOracle().getLog("deleted-1-new"), 1));
    assertThat(newWriter.getSettledEndSequence()).isZero();
  }
}
