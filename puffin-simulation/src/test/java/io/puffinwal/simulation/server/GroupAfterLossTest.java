package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnerGroup;
import io.puffinwal.ownership.OwnerGroupBuilder;
import io.puffinwal.ownership.Snapshot;
import io.puffinwal.ownership.SnapshotStore;
import io.puffinwal.simulation.ownership.ProcessLoop;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
    cluster.waitUntil(
        () -> !group.listServedLogs().isEmpty() || group.getMetrics().failureCount() > 0, TIMEOUT);
    String payloads =
        waitForResult(group.readState(logName, state -> state.payloads).exceptionally(_ -> ""));
    assertThat(payloads).doesNotContain("lost");
  }
}
