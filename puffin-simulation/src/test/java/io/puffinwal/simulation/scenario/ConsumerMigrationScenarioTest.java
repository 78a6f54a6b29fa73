package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.migration.Format2Register;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Registrations and cursors of format 2. */
class ConsumerMigrationScenarioTest extends ConsumerScenario {
  // Values that version 0.2.0 encoded, for the consumer id 7.
  private static final String REGISTRATION = "42000700";
  private static final String DROPPED_REGISTRATION = "42010000";

  /** Has the cursors 300 in the log "ledge" and 2 in "ledger". */
  private static final String SHARD = "4200070200056c65646765ac0205017202";

  @RepeatedTest(SEED_COUNT)
  void holdsRecordsThroughoutAndResumesAtTheOldCursor() {
    List<AppendHistory> appends = stopClusterWithFormat2Consumer();
    Runnable heal = dropMessages(ConsumerMigrationScenarioTest::isMigrationRead);

    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(() -> cluster.getState().consumers().isMigrated());
    runMillis(5000);

    assertThat(cluster.getState().consumers().registrations())
        .map(ConsumerRegistration::name)
        .containsExactly(new ConsumerName("feed", "ledger"));
    assertThat(cluster.listNodes()).allMatch(node -> storesRecord(node, appends.getFirst()));
    var listing = startClient().listConsumerCursors(getFeed());
    runMillis(1000);
    assertThat(listing.isDone()).isFalse();

    heal.run();
    waitUntil(this::isCursorCopied);

    assertThat(waitForValue(startClient().listConsumerCursors(getFeed())))
        .containsExactly(new ConsumerCursor("feed", "ledger", 2, 6, 6));
    SimulatedConsumer consumer = openConsumer(startClient());
    assertThat(listSequences(pollUntil(consumer, 6))).containsExactly(2L, 3L, 4L, 5L);
    waitUntilReleased(appends.get(1));
    assertThat(cluster.listNodes()).allMatch(node -> storesRecord(node, appends.get(2)));
    consumer.close();
  }

  @RepeatedTest(SEED_COUNT)
  void nodesCopyTheCursorsBeforeTheCapAppliesAndWithoutAnInstance() {
    List<AppendHistory> appends = stopClusterWithFormat2Consumer();
    // The four uncommitted records are below the cap, and all six are above it.
    cluster.setRetentionLimits(new RetentionLimits(Map.of(), 5.0 * 116 / (8 << 20)));
    Runnable heal = dropMessages(ConsumerMigrationScenarioTest::isMigrationRead);
    cluster.listNodes().forEach(SimulatedNode::start);
    runMillis(10_000);
    assertThat(cluster.getState().consumers().registrations())
        .singleElement()
        .matches(consumer -> !consumer.isExpired() && consumer.format2Id() == 7);

    heal.run();

    waitUntilReleased(appends.get(1));
    waitUntil(() -> cluster.getState().consumers().registrations().getFirst().format2Id() == 0);
    runMillis(3000);
    assertThat(getVoter(ZONE_B).getGauges().heldSpaceByConsumer().get("feed").recordCount())
        .isEqualTo(4);

    assertThat(waitForValue(startClient().listConsumerCursors(getFeed())))
        .containsExactly(new ConsumerCursor("feed", "ledger", 2, 6, 6));
    cluster.setRetentionLimits(RetentionLimits.NONE);
  }

  @RepeatedTest(SEED_COUNT)
  void resumesAtTheCopiedCursorAndAtLaterCommits() {
    List<AppendHistory> appends = stopClusterWithFormat2Consumer();
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(this::isCursorCopied);

    SimulatedConsumer consumer = openConsumer(startClient());
    List<LogPage> pages = pollUntil(consumer, 6);

    assertThat(listSequences(pages)).containsExactly(2L, 3L, 4L, 5L);
    waitForValue(consumer.commitPages(pages));
    consumer.close();
    waitUntilReleased(appends.getLast());
    commitRecords(openWriter(), 1);
    assertThat(listSequences(pollUntil(openConsumer(startClient()), 7))).containsExactly(6L);
  }

  @RepeatedTest(SEED_COUNT)
  void openWaitsUntilNodesHaveCopiedTheCursor() {
    stopClusterWithFormat2Consumer();
    Runnable heal = dropMessages(ConsumerMigrationScenarioTest::isMigrationRead);
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(() -> cluster.getState().consumers().isMigrated());
    scheduler.schedule(Duration.ofSeconds(1).toNanos(), heal);

    SimulatedConsumer consumer = openConsumer(startClient());

    assertThat(isCursorCopied()).isTrue();
    assertThat(listSequences(pollUntil(consumer, 6))).containsExactly(2L, 3L, 4L, 5L);
  }

  /** A client of release 0.3.1 commits during the migration, so a copy can follow a commit. */
  @RepeatedTest(SEED_COUNT)
  void lateCopyOfTheOldCursorDoesNotLowerACommittedOne() {
    stopClusterWithFormat2Consumer();
    HeldMessages copies =
        recordMessages(
            matchCursorRequests().and(delivery -> delivery.sender().getHost().isStorageNode()));
    cluster.listNodes().forEach(SimulatedNode::start);
    SimulatedConsumer consumer = openConsumer(startClient());
    waitForValue(consumer.commitPages(pollUntil(consumer, 6)));
    runMillis(1000);
    dropMessages(matchType(MessageType.SYNCHRONIZE));

    copies.release();

    List<Long> ids = cluster.getState().consumers().registrations().getFirst().ids();
    assertThat(cluster.listNodes())
        .flatMap(node -> List.copyOf(node.getStore().listLogs()))
        .map(stored -> stored.getState().cursors().getPosition(ids).sequence())
        .filteredOn(sequence -> sequence > 0)
        .containsExactly(6L, 6L, 6L);
  }

  /** A drop frees the cursors whose limit may block the migration of other consumers. */
  @RepeatedTest(SEED_COUNT)
  void dropDoesNotWaitForTheCursorMigration() {
    stopClusterWithFormat2Consumer();
    dropMessages(ConsumerMigrationScenarioTest::isMigrationRead);
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(() -> cluster.getState().consumers().hasUnmigratedCursors());

    waitForValue(startClient().dropConsumer(getFeed()));

    assertThat(cluster.getState().consumers().registrations()).isEmpty();
  }

  private boolean isCursorCopied() {
    ConsumerRegistry registry = cluster.getState().consumers();
    return registry.isMigrated() && registry.registrations().getFirst().format2Id() == 0;
  }

  @RepeatedTest(SEED_COUNT)
  void releasesNothingBeforeTheMigration() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 3).getFirst();
    long endNanos = scheduler.getNowNanos() + 5_000_000_000L;
    cluster.listNodes().forEach(node -> discardWrites(node, endNanos));
    cluster.changeState(state -> state.withConsumers(ConsumerRegistry.UNMIGRATED));
    runMillis(500);

    waitForValue(writer.truncateLog(3));
    runMillis(2000);

    assertThat(cluster.getState().consumers().isMigrated()).isFalse();
    assertThat(cluster.listNodes()).allMatch(node -> storesRecord(node, append));
    waitUntilReleased(append);
  }

  /** Returns the six truncated records, of which the consumer has committed two. */
  private List<AppendHistory> stopClusterWithFormat2Consumer() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    List<AppendHistory> appends = commitRecords(writer, 6);
    int shardIndex = Format2Register.getShardIndex(LogName.of("ledger"));
    storeRegister("|r|ledger|feed", REGISTRATION, ZONE_B, ZONE_C);
    storeRegister("|" + shardIndex + "|ledger|feed", SHARD, ZONE_A, ZONE_B);
    storeRegister("|r|ledger|dropped", DROPPED_REGISTRATION, ZONE_A, ZONE_B, ZONE_C);
    dropMessages(matchType(MessageType.RELEASE_LIMITS));
    waitForValue(writer.truncateLog(6));
    runMillis(1000);
    killClient(writer.getClient());
    cluster.listNodes().forEach(SimulatedNode::crash);
    network.heal();
    cluster.changeState(
        state -> state.withConsumers(ConsumerRegistry.UNMIGRATED).withFeatureLevel(3));
    runMillis(1000);
    return appends;
  }

  private static boolean isMigrationRead(Delivery delivery) {
    return delivery.message() instanceof GetStatus request
        && request.id().name().isRegister()
        && delivery.sender().getHost().isStorageNode();
  }

  @RepeatedTest(SEED_COUNT)
  void migratesConsumersBeyondTheSizeLimitOnceOthersAreDropped() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    List<String> names = IntStream.range(0, 20).mapToObj("feed-%0200d"::formatted).toList();
    names.forEach(name -> storeRegister("|r|other|" + name, REGISTRATION, ZONE_A, ZONE_B, ZONE_C));
    // It takes the space of thousands of consumers with lower ids.
    var obsolete =
        new ConsumerRegistration(
            List.of(2L),
            new ConsumerName("obsolete", "other"),
            "x".repeat(988_000),
            0,
            false,
            false,
            0);
    cluster.changeState(
        state -> state.withConsumers(new ConsumerRegistry(List.of(obsolete), List.of(), false)));
    runMillis(1000);
    SimulatedProcess process = cluster.createProcess(new Host("operator", ZONE_A, false));
    PuffinClient client =
        PuffinClient.createBuilder(cluster.listNodes().getFirst().getAddress())
            .build(process, network.createEndpoint(process));

    commitRecords(writer, 1);
    var listing = client.listConsumers();
    waitUntil(listing::isDone);
    assertThat(listing.exceptionNow())
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("Drop obsolete ones");

    CompletableFuture<Void> drop = client.dropConsumer("obsolete");
    waitUntil(() -> drop.isDone() && cluster.getState().consumers().isMigrated());
    assertThat(drop).isCompleted();
    assertThat(cluster.getState().consumers().registrations())
        .map(consumer -> consumer.name().name())
        .containsExactlyInAnyOrderElementsOf(names);
  }

  private void discardWrites(SimulatedNode node, long endNanos) {
    if (scheduler.getNowNanos() < endNanos) {
      cluster
          .getMetadata()
          .interceptNextWrite(node.getProcess(), write -> discardWrites(node, endNanos));
    }
  }

  private void storeRegister(String name, String hexValue, int... zoneIndexes) {
    QuorumLogId id =
        cluster
            .getState()
            .getMetadataLogId(
                LogName.ofLogOrRegister(name.replace('|', LogName.REGISTER_SEPARATOR)));
    RecordBatch record = RecordBatch.create(id, 0, List.of(HexFormat.of().parseHex(hexValue)));
    SimulatedProcess process = cluster.createProcess(new Host("release-0.2", ZONE_A, false));
    NodePool nodes =
        new NodePool(
            process, network.createEndpoint(process), cluster.getState(), new ChannelListener() {});
    for (int zoneIndex : zoneIndexes) {
      nodes
          .getChannel(getMember(zoneIndex).nodeId(), TrafficClass.CONTROL)
          .request(
              new Append(id, 7, Position.ZERO, 0, record),
              TIMEOUT,
              response -> assertThat(response).isInstanceOf(AppendResponse.class));
    }
    runMillis(50);
    nodes.close();
  }
}
