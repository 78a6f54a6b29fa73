package io.puffinwal.cli.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.cli.export.ExportLine;
import io.puffinwal.cli.export.ExportLine.ConsumerLine;
import io.puffinwal.cli.export.ExportLine.Header;
import io.puffinwal.cli.export.ExportLine.RecordLine;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RandomWorkload;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.engine.OfflineStore;
import io.puffinwal.testing.ManualLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Exports the disks of simulated clusters, and checks the result as the oracle checks a reader. */
@Tag("slow")
class CrashedClusterExportTest {
  private record Export(List<String> problems, List<ExportLine> lines) {
    <T extends ExportLine> List<T> listLines(Class<T> type) {
      return lines.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<RecordLine> listRecords() {
      return listLines(RecordLine.class);
    }

    /** Returns the lines that readers see after an import. */
    List<RecordLine> selectLines(LogHistory log) {
      return listRecords().stream()
          .filter(line -> line.log().equals(log.getName()) && !line.truncated())
          .toList();
    }
  }

  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private LogHistory log;

  @RepeatedTest(150)
  void everyLogHasTheRangeAndRecordsThatItsReadersSaw(RepetitionInfo repetition)
      throws IOException {
    int seed = repetition.getCurrentRepetition();
    startCluster(seed, 1 + seed % 2);
    IntStream.range(0, 3).forEach(_ -> startClient());
    List<LogHistory> logs = List.of(log, cluster.getOracle().getLog("log1"));
    new RandomWorkload(scheduler, cluster::listClients, logs, 300, 1 << 20).start();
    runMillis(scheduler.getRandom().nextInt(1_000, 4_000));
    // Notices that a writer's crash would lose.
    MessageType lostType =
        scheduler
            .getRandom()
            .pickElement(List.of(MessageType.TRIM, MessageType.DELETE, MessageType.COMMIT));
    cluster.getNetwork().addDropFilter(delivery -> delivery.getProtocolType() == lostType);
    runMillis(scheduler.getRandom().nextInt(1, 1_000));
    cluster.listNodes().forEach(SimulatedNode::losePower);

    Export export = exportDisks(snapshotDisks(cluster.listNodes()));

    assertThat(export.problems).isEmpty();
    logs.forEach(history -> checkLog(history, export.selectLines(history)));
    // The next step throws the violation that a check has reported.
    runMillis(1);
  }

  @Test
  void marksTheTruncatedRecordsThatAConsumerHolds() throws IOException {
    startCluster(1, 1);
    var consumer = cluster.getOracle().getConsumer("feed", "log");
    waitForValue(startClient().openConsumer(consumer, _ -> {})).close();
    waitForValue(appendRecords(3).truncateLog(2));

    Export export = exportDisks(snapshotDisks(cluster.listNodes()));

    assertThat(export.problems).isEmpty();
    assertThat(export.listRecords()).map(RecordLine::truncated).containsExactly(true, true, false);
    assertThat(export.listLines(ConsumerLine.class))
        .containsExactly(new ConsumerLine("feed", "log", "", false, false, false));
  }

  @Test
  void reportsCursorsThatAreNotMigrated() throws IOException {
    startCluster(1, 1);
    var consumer =
        new ConsumerRegistration(
            List.of(7L), ConsumerName.of("feed", "log"), "", 0, false, false, /* format2Id= */ 8);
    // The migration cannot read the consumer's registers.
    cluster
        .getNetwork()
        .addDropFilter(
            delivery ->
                delivery.message() instanceof GetStatus request
                    && request.id().name().isRegister());
    cluster.changeState(state -> state.withConsumers(state.consumers().putConsumer(consumer)));
    runMillis(500);

    assertThat(exportDisks(snapshotDisks(cluster.listNodes())).problems)
        .singleElement()
        .asString()
        .contains("stored under version 0.2");
  }

  @Test
  void omitsTheRecordsOfADeletedLogWhoseDisksLackTheCommitAndTheTombstones() throws IOException {
    startCluster(1, 1);
    SimulatedWriter writer = appendRecords(3);
    cluster
        .getNetwork()
        .addDropFilter(
            delivery ->
                List.of(MessageType.COMMIT, MessageType.DELETE)
                    .contains(delivery.getProtocolType()));
    waitForValue(writer.deleteLog());

    Export export = exportDisks(snapshotDisks(cluster.listNodes()));

    assertThat(export.problems).isEmpty();
    assertThat(export.listRecords())
        .extracting(RecordLine::sequence, RecordLine::deleted, RecordLine::payloadBase64)
        .containsExactly(tuple(3L, true, null));
  }

  @Test
  void ignoresAFailedDeletionThatOnlyAReplacedNodeStores() throws IOException {
    startCluster(1, 2);
    SimulatedWriter writer = appendRecords(3);
    SimulatedNode node =
        findVoter(cluster.getState().getMetadataLogId(LogName.of(log.getName())).partition());
    cluster
        .getNetwork()
        .addDropFilter(
            delivery ->
                List.of(MessageType.APPEND, MessageType.RELAY).contains(delivery.getProtocolType())
                    && !delivery.receiver().getHost().equals(node.getHost()));
    var _ = writer.deleteLog();
    runMillis(100);
    node.losePower();
    cluster.getNetwork().killProcess(writer.getClient().getProcess(), true);
    runMillis(20_000);

    Export export = exportDisks(snapshotDisks(cluster.listNodes()));

    assertThat(export.problems).isEmpty();
    assertThat(export.selectLines(log)).hasSize(3);
  }

  @Test
  void reportsThatAMajorityMayIncludeAnOlderCopy() throws IOException {
    startCluster(1, 1);
    appendRecords(1);
    List<SimulatedNode> nodes = cluster.listNodes();
    nodes.get(1).losePower();
    Map<String, MemoryDisk.Snapshot> disks = snapshotDisks(nodes.subList(0, 2));
    appendRecords(1);

    assertThat(exportDisks(disks).problems)
        .singleElement()
        .asString()
        .contains("directories of nodeIds=[" + nodes.get(2).getId());
  }

  @Test
  void reportsThatADamagedDirectoryMayHaveHeldWhatAnOlderCopyLacks() throws IOException {
    startCluster(1, 1);
    appendRecords(1);
    List<SimulatedNode> nodes = cluster.listNodes();
    nodes.get(1).losePower();
    Map<String, MemoryDisk.Snapshot> disks = snapshotDisks(nodes.subList(0, 2));
    appendRecords(1);
    MemoryDisk damagedDisk = nodes.get(2).getDisk();
    nodes.get(2).losePower();
    damagedDisk.listFiles().stream()
        .filter(name -> name.startsWith("journal-"))
        .forEach(name -> damagedDisk.truncateFile(name, 0));
    disks.putAll(snapshotDisks(nodes.subList(2, 3)));

    assertThat(exportDisks(disks).problems).isNotEmpty();
  }

  /** Such copies equal the directories of a cluster that stopped at that time. */
  @Test
  void statesTheTimeOfOlderCopiesOfAllDirectories() throws IOException {
    startCluster(1, 1);
    appendRecords(1);
    Map<String, MemoryDisk.Snapshot> disks = snapshotDisks(cluster.listNodes());
    runMillis(5_000);
    appendRecords(1);

    Export export = exportDisks(disks);

    assertThat(export.problems).isEmpty();
    assertThat(export.listRecords()).hasSize(1);
    assertThat(export.listLines(Header.class))
        .map(Header::lastRecordTime)
        .containsExactly(
            Instant.ofEpochMilli(export.listRecords().getFirst().timestampMillis()).toString());
  }

  @Test
  void statesTheEndOfADeletedLog() throws IOException {
    startCluster(1, 1);
    waitForValue(appendRecords(3).deleteLog());

    assertThat(exportDisks(snapshotDisks(cluster.listNodes())).listRecords())
        .map(RecordLine::sequence)
        .containsExactly(3L);
  }

  @Test
  void exportsALogWhoseDeletedSegmentWasRecreatedWithAFencedRecord() throws IOException {
    startCluster(
        1,
        ClusterSettings.createDefault(2)
            .withPartitionCount(2)
            .withTombstoneGenerationInterval(Duration.ofSeconds(10)));
    commitFencedRecordInRevivedSegment(appendRecords(3));

    Export export = exportDisks(snapshotDisks(cluster.listNodes()));

    assertThat(export.selectLines(log)).map(RecordLine::sequence).containsExactly(0L, 1L, 2L, null);
    assertThat(export.problems)
        .satisfiesExactly(
            problem -> assertThat(problem).contains("has the sequences of segment=log0/"),
            problem -> assertThat(problem).contains("from a fenced writer", "omits sequence=3"));
  }

  /** R15: one node receives the record late, and relays it after the tombstones have expired. */
  private void commitFencedRecordInRevivedSegment(SimulatedWriter writer) {
    SimulatedNetwork network = cluster.getNetwork();
    int partition = 1 - cluster.getState().getMetadataLogId(LogName.of(log.getName())).partition();
    SimulatedNode node = findVoter(partition);
    List<SimulatedNode> peers =
        cluster.getState().getMembership(partition).members().stream()
            .skip(1)
            .map(member -> cluster.getNode(member.nodeId()))
            .toList();
    writer.rollSegment(partition);
    runMillis(200);
    List<Runnable> delayedFrames = new ArrayList<>();
    Runnable stopDelay =
        network.addDropFilter(
            delivery ->
                delivery.sender() == writer.getClient().getProcess()
                    && hasType(delivery, MessageType.BIND_SLOTS, MessageType.APPEND)
                    && (delivery.receiver() != node.getProcess()
                        || delayedFrames.add(delivery.captureReplay())));
    writer.appendRecord(100);
    // The commit of a truncation is written to disk at once, unlike that of a record alone.
    var _ = writer.truncateLog(1);
    runMillis(100);
    writer.getClient().getProcess().pause();
    Predicate<Delivery> isRepairOfNode =
        delivery ->
            delivery.receiver() == node.getProcess()
                && hasType(delivery, MessageType.COMPARE_DIGESTS, MessageType.SYNCHRONIZE);
    Runnable resumeRepair = network.addDropFilter(isRepairOfNode);
    SimulatedClient successor = startClient();
    network.addDropFilter(
        delivery ->
            delivery.sender() == successor.getProcess()
                && delivery.receiver() == node.getProcess());
    waitForValue(successor.openWriter(log, 0));
    waitUntil(() -> peers.stream().allMatch(peer -> getState(peer, partition).isDeleted()));
    network.killProcess(successor.getProcess(), true);
    resumeRepair.run();
    waitUntil(() -> cluster.getState().tombstoneGeneration() == 1);
    runMillis(5_000);

    network.addDropFilter(isRepairOfNode);
    network.addDropFilter(
        delivery ->
            delivery.sender() == node.getProcess()
                && hasType(delivery, MessageType.GET_STATUS, MessageType.SYNCHRONIZE));
    Runnable resumeRelays = network.addDropFilter(delivery -> hasType(delivery, MessageType.RELAY));
    stopDelay.run();
    delayedFrames.forEach(Runnable::run);
    waitUntil(() -> peers.stream().noneMatch(peer -> getState(peer, partition).isDeleted()));
    resumeRelays.run();
    waitUntil(() -> getState(node, partition).commit().end() == 1);
    runMillis(100);
  }

  private static boolean hasType(Delivery delivery, MessageType... types) {
    return Arrays.asList(types).contains(delivery.getProtocolType());
  }

  /** Returns the state that {@code node} has of the only segment in {@code partition}. */
  private static ReplicaState getState(SimulatedNode node, int partition) {
    return node.getStore().listLogs().stream()
        .filter(stored -> stored.getId().partition() == partition)
        .map(StoredLog::getState)
        .findFirst()
        .orElse(ReplicaState.EMPTY);
  }

  private static void checkLog(LogHistory history, List<RecordLine> lines) {
    LogHistory.Bounds bounds = history.getBounds();
    if (lines.stream().allMatch(RecordLine::deleted)) {
      history.checkNotFound(bounds);
      assertThat(lines).hasSizeLessThan(2).allMatch(line -> line.payloadBase64() == null);
      assertThat(lines.isEmpty() ? Long.valueOf(0) : lines.getFirst().sequence())
          .isGreaterThanOrEqualTo(bounds.endSequence());
      return;
    }
    List<LogRecord> records =
        lines.stream()
            .filter(line -> line.payloadBase64() != null)
            .map(
                line ->
                    new LogRecord(
                        requireNonNull(line.sequence()),
                        line.epoch(),
                        requireNonNull(line.payloadBase64()),
                        line.timestampMillis(),
                        line.batchIndex(),
                        Math.max(1, line.batchSize())))
            .toList();
    long startSequence = requireNonNull(lines.getFirst().sequence());
    assertThat(lines).hasSize(Math.max(1, records.size())).noneMatch(RecordLine::deleted);
    assertThat(startSequence + records.size()).isGreaterThanOrEqualTo(bounds.endSequence());
    int provenCount =
        (int)
            lines.stream()
                .filter(line -> line.payloadBase64() != null)
                .filter(
                    line ->
                        line.committed() || requireNonNull(line.sequence()) < bounds.endSequence())
                .count();
    history.checkRecords(startSequence, records.subList(0, provenCount));
    // The lines do not name the latest epoch, which may have no record.
    history.checkRange(
        bounds,
        new LogRange(history.getMaxSealEpoch(), startSequence, startSequence + provenCount));
    for (int index = provenCount; index < records.size(); index++) {
      LogRecord record = records.get(index);
      assertThat(record.sequence()).isEqualTo(startSequence + index);
      assertThat(history.listAcceptedAppends())
          .as("appends in flight, one of which is %s", record)
          .anyMatch(
              append ->
                  append.getOutcome() == null
                      && append.getSequence() == record.sequence()
                      && Arrays.equals(append.getPayload(), record.payload()));
    }
  }

  private void startCluster(long seed, int nodesPerZone) {
    startCluster(seed, ClusterSettings.createDefault(nodesPerZone).withPartitionCount(4));
  }

  private void startCluster(long seed, ClusterSettings settings) {
    scheduler = new Scheduler(seed, null);
    cluster = new SimulatedCluster(scheduler, settings);
    log = cluster.getOracle().getLog("log0");
    waitUntil(cluster::hasAllVoters);
    runMillis(500);
  }

  private SimulatedNode findVoter(int partition) {
    return cluster.getNode(
        cluster.getState().getMembership(partition).members().getFirst().nodeId());
  }

  private SimulatedClient startClient() {
    return cluster.startClient(0, _ -> {});
  }

  private SimulatedWriter appendRecords(int count) {
    SimulatedWriter writer = waitForValue(startClient().openWriter(log, 0));
    IntStream.range(0, count).forEach(_ -> writer.appendRecord(100));
    waitUntil(() -> writer.getPendingCount() == 0);
    return writer;
  }

  private <T> T waitForValue(Operation<T> operation) {
    waitUntil(operation::isDone);
    return operation.getValue();
  }

  private void waitUntil(BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, Duration.ofSeconds(60))) {
      throw new IllegalStateException("The condition did not hold within 60 simulated seconds");
    }
  }

  private void runMillis(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  private static Map<String, MemoryDisk.Snapshot> snapshotDisks(List<SimulatedNode> nodes) {
    Map<String, MemoryDisk.Snapshot> disks = new LinkedHashMap<>();
    nodes.forEach(node -> disks.put(node.getId(), node.getDisk().createSnapshot()));
    return disks;
  }

  private Export exportDisks(Map<String, MemoryDisk.Snapshot> disks) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Map<Path, OfflineStore> stores = new LinkedHashMap<>();
    for (var snapshot : disks.entrySet()) {
      MemoryDisk disk = new MemoryDisk(random, cluster.getSettings().blockBytes());
      disk.restoreSnapshot(snapshot.getValue());
      stores.put(Path.of(snapshot.getKey()), new OfflineStore(disk.open(new ManualLoop(random))));
    }
    List<ExportLine> lines = new ArrayList<>();
    return new Export(StoreExporter.exportStores(stores, "", lines::add), lines);
  }
}
