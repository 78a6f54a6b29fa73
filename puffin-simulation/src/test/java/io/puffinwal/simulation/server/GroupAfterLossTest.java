package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnerGroup;
import io.puffinwal.ownership.OwnerGroupBuilder;
import io.puffinwal.ownership.Snapshot;
import io.puffinwal.ownership.SnapshotStore;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Override
    public CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot) {
      latest =
          latest
              .filter(stored -> stored.endSequence() > snapshot.endSequence())
              .or(() -> Optional.of(snapshot));
      return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName) {
      return completedFuture(latest);
    }
  }

  private record Member(SimulatedProcess process, OwnerGroup<PayloadList> group) {}

  @Test
  @ExpectedToFail(
      value = "A snapshot has only an end sequence, which does not identify its history",
      withExceptions = AssertionError.class)
  void ownerDoesNotServeASnapshotOfLostRecords() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    var store = new MemorySnapshotStore();
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          PuffinClient client = createClient();
          Member owner =
              startMember(
                  client,
                  name,
                  builder -> builder.setSnapshotStore(store).setSnapshotIntervalBytes(1));
          cluster.waitUntil(() -> store.latest.isPresent(), TIMEOUT);
          owner.process().pause();
          client.close();
        });
    openAndAppend(name, "replacement");

    Member owner = startMember(createClient(), name, builder -> builder.setSnapshotStore(store));

    assertLostRecordIsNotServed(owner, name);
  }

  @Test
  @ExpectedToFail(
      value = "A takeover compares only the end of the standby's records with its log",
      withExceptions = AssertionError.class)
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
