package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnerGroup;
import io.puffinwal.ownership.OwnerGroupBuilder;
import io.puffinwal.ownership.Snapshot;
import io.puffinwal.ownership.SnapshotStore;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.simulation.ownership.ProcessLoop;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner group must not serve a state that contains a record which its log has lost. */
class GroupAfterLossTest extends LossFixture {
  private static final class PayloadList implements LogState {
    String payloads = "";

    @Override
    public void applyRecord(long sequence, byte[] payload) {
      payloads += new String(payload, UTF_8) + ";";
    }

    @Override
    public void writeSnapshot(DataOutputStream output) throws IOException {
      output.writeUTF(payloads);
    }

    @Override
    public void loadSnapshot(DataInputStream input) throws IOException {
      payloads = input.readUTF();
    }
  }

  /** Stands for a store that the loss does not affect. */
  private static final class MemorySnapshotStore implements SnapshotStore {
    Optional<Snapshot> latest = Optional.empty();
    boolean keepsPosition = true;

    @Override
    public CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot) {
      latest =
          latest
              .filter(stored -> stored.endSequence() > snapshot.endSequence())
              .or(
                  () ->
                      Optional.of(
                          keepsPosition
                              ? snapshot
                              : new Snapshot(snapshot.endSequence(), snapshot.state())));
      return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName) {
      return completedFuture(latest);
    }
  }

  private record Member(SimulatedProcess process, OwnerGroup<PayloadList> group) {}

  @Test
  void ownerDoesNotServeASnapshotOfLostRecords() {
    checkSnapshotOfLostRecords(new MemorySnapshotStore());
  }

  @Test
  void ownerDoesNotServeASnapshotOfLostRecordsIfItsStoreDropsThePosition() {
    var store = new MemorySnapshotStore();
    store.keepsPosition = false;
    checkSnapshotOfLostRecords(store);
  }

  @Test
  void ownerDoesNotServeASnapshotOfLostRecordsThatTheEarlierWriterHasReplaced() {
    var store = new MemorySnapshotStore();
    store.keepsPosition = false;
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    loseTakeoverAndResumeWriter(name, () -> saveSnapshotOfLostRecord(name, store));

    Member owner = startMember(createClient(), name, builder -> builder.setSnapshotStore(store));

    assertLostRecordIsNotServed(owner, name);
  }

  private void saveSnapshotOfLostRecord(String name, MemorySnapshotStore store) {
    openAndAppend(name, "lost");
    PuffinClient client = createClient();
    Member owner =
        startMember(
            client, name, builder -> builder.setSnapshotStore(store).setSnapshotIntervalBytes(1));
    cluster.waitUntil(() -> store.latest.isPresent(), TIMEOUT);
    owner.process().pause();
    client.close();
  }

  private void checkSnapshotOfLostRecords(MemorySnapshotStore store) {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    loseWrites(0, () -> saveSnapshotOfLostRecord(name, store));
    openAndAppend(name, "replacement");

    Member owner = startMember(createClient(), name, builder -> builder.setSnapshotStore(store));

    assertLostRecordIsNotServed(owner, name);
  }

  @Test
  void standbyDoesNotServeLostRecordsIfItsOpenPrecedesTheQueryOfItsTail() {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer(name).close();
    var isDropping = new AtomicBoolean();
    PuffinClient ownerClient = createClient();
    PuffinClient standbyClient =
        createInterceptedClient(
            request ->
                isDropping.get()
                        && (request instanceof GetStatus || request instanceof Subscribe)
                        && request.toString().contains(name)
                    ? null
                    : request);
    // The segments of the groups' logs are then in partition 1, which loses nothing.
    waitForResult(ownerClient.openWriter(findLog(1)));
    waitForResult(standbyClient.openWriter(findLog(1)));
    Member owner = startMember(ownerClient, name, builder -> builder.setZone("a"));
    cluster.waitUntil(() -> !owner.group().listServedLogs().isEmpty(), TIMEOUT);
    Member standby =
        startMember(ignoreTokens(standbyClient, name), name, builder -> builder.setZone("b"));
    cluster.waitUntil(() -> standby.group().getMetrics().standbyLogCount() == 1, TIMEOUT);
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          cluster.runFor(SETTLING_DURATION);
          isDropping.set(true);
          owner.process().pause();
          standby.process().pause();
          ownerClient.close();
        });
    // The tombstone of the lost takeover refuses every open until it expires.
    cluster.runFor(TIMEOUT);
    openAndAppend(name, "replacement");

    standby.process().resume();
    cluster.runFor(Duration.ofSeconds(15));
    isDropping.set(false);

    assertLostRecordIsNotServed(standby, name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerServesSnapshotsFromBeforeAndAfterATrueStatement(boolean isDefaultStore) {
    startCluster(1, 1);
    String name = findLog(0);
    var store = new MemorySnapshotStore();
    store.keepsPosition = false;
    UnaryOperator<OwnerGroupBuilder<PayloadList>> configure =
        builder ->
            (isDefaultStore ? builder : builder.setSnapshotStore(store))
                .setSnapshotIntervalBytes(1);
    assertThat(serveUntilTruncated(name, configure)).isEqualTo("record-0;");
    makeTrueStatement();
    openAndAppend(name, "second");
    assertThat(serveUntilTruncated(name, configure)).isEqualTo("record-0;second;");

    assertThat(serveUntilTruncated(name, configure)).isEqualTo("record-0;second;");
  }

  @Test
  void ownerServesTheApplicationsSnapshotOfATruncatedLogAfterATrueStatement() {
    startCluster(1, 1);
    String name = findLog(0);
    makeTrueStatement();
    openAndAppend(name, "second");
    var store = new MemorySnapshotStore();
    store.latest = Optional.of(new Snapshot(2, new byte[] {0, 1, 's'}));
    runClient(client -> client.openWriter(name).thenCompose(writer -> writer.truncateLog(2)));

    assertThat(serveUntilTruncated(name, builder -> builder.setSnapshotStore(store)))
        .isEqualTo("s");
  }

  private void makeTrueStatement() {
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));
    declareGone("b0", "a0");
    assertThat(cluster.getState().historyNumber()).isPositive();
  }

  /** Returns the state of a member that stops once a snapshot covers the whole log. */
  private String serveUntilTruncated(
      String logName, UnaryOperator<OwnerGroupBuilder<PayloadList>> configure) {
    PuffinClient client = createClient();
    Member owner = startMember(client, logName, configure);
    cluster.waitUntil(() -> !owner.group().listServedLogs().isEmpty(), TIMEOUT);
    cluster.runFor(Duration.ofSeconds(10));
    LogRange range = getRange(logName);
    assertThat(range.startSequenceInclusive()).isEqualTo(range.endSequenceExclusive());
    String payloads = waitForResult(owner.group().readState(logName, state -> state.payloads));
    owner.process().pause();
    client.close();
    return payloads;
  }

  @Test
  void ownerServesASnapshotFromBeforeARestore() {
    startCluster(1, 1);
    var store = new MemorySnapshotStore();
    UnaryOperator<OwnerGroupBuilder<PayloadList>> configure =
        builder -> builder.setSnapshotStore(store).setSnapshotIntervalBytes(1);
    openAndAppend("restored", "first");
    openAndAppend("restored", "second");
    startMember(createClient(), "restored", configure);
    cluster.waitUntil(() -> store.latest.isPresent(), TIMEOUT);

    expectedRecords.clear();
    startCluster(2, 1);
    SimulatedProcess process = cluster.createProcess("restore");
    PuffinClient restoringClient =
        PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
            .setFirstSequences(Map.of("restored", 1L))
            .build(process, cluster.createNetwork(process));
    LogWriter writer = waitForResult(restoringClient.openWriter("restored"));
    waitForResult(writer.importRecord("second".getBytes(UTF_8), 1));
    restoringClient.close();
    Member owner = startMember(createClient(), "restored", configure);

    cluster.waitUntil(() -> !owner.group().listServedLogs().isEmpty(), TIMEOUT);
    String payloads = waitForResult(owner.group().readState("restored", state -> state.payloads));
    assertThat(payloads).isEqualTo("first;second;");
  }

  /** Like a standby that has taken over, the owner has never loaded the stored snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerDoesNotTruncateWhileTheStoreKeepsAnotherSnapshot(boolean isDefaultStore) {
    startCluster(1, 1);
    String name = findLog(0);
    var store = new MemorySnapshotStore();
    store.keepsPosition = false;
    Member owner =
        startMember(
            createClient(),
            name,
            builder ->
                (isDefaultStore ? builder : builder.setSnapshotStore(store))
                    .setSnapshotIntervalBytes(200));
    cluster.waitUntil(() -> !owner.group().listServedLogs().isEmpty(), TIMEOUT);
    store.latest = Optional.of(new Snapshot(3, new byte[0]));
    LogWriter writer = waitForResult(createClient().openWriter("_snapshots/ledger/" + name));
    waitForResult(writer.appendRecord(Chunk.encodeRecord(new Message(3, new byte[0]), 0)));

    waitForResult(owner.group().submitRequest(name, (_, log) -> log.appendRecord(new byte[500])));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getRange(name).startSequenceInclusive()).isZero();
    assertThat(owner.group().getMetrics().snapshotFailureCount()).isPositive();

    waitForResult(owner.group().submitRequest(name, (_, log) -> log.appendRecord(new byte[5000])));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getRange(name).startSequenceInclusive()).isEqualTo(3);
  }

  @Test
  void memberContinuesAfterTheLossOfItsHeartbeats() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    Member member = startMember(createClient(), name, builder -> builder);
    cluster.waitUntil(() -> hasFinishedTakeover(member), TIMEOUT);
    CompletableFuture<Throwable> termination = member.group().waitForTermination();

    loseWrites(0, () -> cluster.runFor(SETTLING_DURATION));
    cluster.runFor(TIMEOUT);

    assertThat(termination).isNotDone();
    assertThat(member.group().getMetrics().coordinatorSilence()).isLessThan(SETTLING_DURATION);
  }

  @Test
  void failedTruncationIsCountedAndRepeated() {
    startCluster(1, 1);
    String name = findLog(0);
    var store = new MemorySnapshotStore();
    Member owner =
        startMember(
            createClient(),
            name,
            builder -> builder.setSnapshotStore(store).setSnapshotIntervalBytes(1));
    cluster.waitUntil(() -> store.latest.isPresent(), TIMEOUT);

    killNodes(List.of("a0", "b0"));
    cluster.waitUntil(() -> owner.group().getMetrics().snapshotFailureCount() > 0, TIMEOUT);
    startNodes(nodeIds);

    cluster.runFor(Duration.ofSeconds(30));
    assertThat(getRange(name).startSequenceInclusive()).isEqualTo(1);
  }

  /** Stands for a token above the log's epoch, as after the takeover of a third member. */
  private static PuffinClient ignoreTokens(PuffinClient client, String logName) {
    return (PuffinClient)
        Proxy.newProxyInstance(
            PuffinClient.class.getClassLoader(),
            new Class<?>[] {PuffinClient.class},
            (_, method, arguments) ->
                method.getName().equals("openWriter") && arguments[0].equals(logName)
                    ? client.openWriter(logName)
                    : method.invoke(client, arguments));
  }

  private LogRange getRange(String logName) {
    return runClient(client -> client.openReader(logName).getRange());
  }

  private static boolean hasFinishedTakeover(Member member) {
    OwnerGroup<PayloadList> group = member.group();
    return !group.listServedLogs().isEmpty() || group.getMetrics().failureCount() > 0;
  }

  private Member startMember(
      PuffinClient client,
      String logName,
      UnaryOperator<OwnerGroupBuilder<PayloadList>> configure) {
    SimulatedProcess process = cluster.createProcess("member");
    OwnerGroupBuilder<PayloadList> builder =
        OwnerGroup.createBuilder(client, "ledger", _ -> new PayloadList())
            .setLogNames(List.of(logName))
            .setMemberName("member-" + process.getRandom().nextLong(Long.MAX_VALUE))
            .setCallbackExecutor(process);
    return new Member(
        process, waitForResult(configure.apply(builder).joinGroupOnLoop(new ProcessLoop(process))));
  }

  /** The member may refuse the log or rebuild its state. */
  private void assertLostRecordIsNotServed(Member member, String logName) {
    OwnerGroup<PayloadList> group = member.group();
    cluster.waitUntil(() -> hasFinishedTakeover(member), TIMEOUT);
    String payloads =
        waitForResult(group.readState(logName, state -> state.payloads).exceptionally(_ -> ""));
    assertThat(payloads).doesNotContain("lost");
  }
}
