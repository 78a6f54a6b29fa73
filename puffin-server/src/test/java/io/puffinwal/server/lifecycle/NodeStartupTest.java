package io.puffinwal.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.fixture.FakeStore;
import io.puffinwal.server.fixture.MemoryMetadata;
import io.puffinwal.server.fixture.VirtualTime;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.DiskMark;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeStartupTest {
  private final VirtualTime time = new VirtualTime(1);
  private final MemoryMetadata metadata =
      new MemoryMetadata(time, ClusterStates.createInitial(3, 1, 4));
  private final NodeProcess first = new NodeProcess(createStore(new DiskMark(0, 0)));

  /** One start of node a1. */
  private final class NodeProcess {
    final VirtualTime.Loop loop = time.createLoop();
    final MemoryMetadata.Client client = metadata.createClient(loop);
    final FakeStore store;
    String zone = "a";
    NodeStartup startup;
    ClusterStateStore stateStore;
    Throwable fatalError;

    NodeProcess(FakeStore store) {
      this.store = store;
    }

    void start() {
      startup =
          NodeStartup.start(
              loop,
              store,
              loop::execute,
              client,
              "a1:2",
              zone,
              error -> fatalError = error,
              started -> stateStore = started);
    }
  }

  @BeforeEach
  void runFirstIncarnation() {
    first.start();
    runUntilIdle();
    metadata.changeState(state -> ClusterStates.completeJoins(state, nodeId -> true));
    advanceFirstDisk(100);
    runUntilIdle();
  }

  @Test
  void keepsIntactDiskAsJoinSource() {
    NodeProcess second = startProcess(createStore(first.store.mark));
    assertThat(getMemberStates()).containsOnly(Member.State.RESTARTED);
    assertThat(second.stateStore.getState().getNode("a1").address()).isEqualTo("a1:2");
    assertThat(getRecordedMark()).isEqualTo(second.store.mark).isGreaterThan(first.store.mark);
    assertThat(first.fatalError).isInstanceOf(NodeSupersededException.class);
  }

  @Test
  void marksEmptyDiskLost() {
    startProcess(createStore(new DiskMark(0, 0)));
    assertThat(getMemberStates()).containsOnly(Member.State.LOST);
  }

  @Test
  void marksRolledBackDiskLostAfterItsVotersWereRemoved() {
    metadata.changeState(
        state ->
            state.withPartitions(
                state.partitions().stream()
                    .map(membership -> membership.removeVoter(0, "a1"))
                    .toList()));
    startProcess(createStore(new DiskMark(first.store.mark.incarnation(), 99)));
    assertThat(getMemberStates()).containsOnly(Member.State.LOST);
  }

  @Test
  void marksEmptyDiskLostWithoutRecordedMark() {
    first.loop.pause();
    metadata.restoreBackup(
        Map.of(StoredClusterState.KEY, metadata.getValue(StoredClusterState.KEY)));

    startProcess(createStore(new DiskMark(0, 0)));

    assertThat(getMemberStates()).containsOnly(Member.State.LOST);
  }

  @Test
  void stopsIfRunningDiskFallsBehindItsMark() {
    advanceFirstDisk(99);
    runUntilIdle();

    assertThat(first.fatalError).hasMessageContaining("behind its recorded mark");
  }

  @Test
  void recordsMarkAgainAfterMetadataLoss() {
    metadata.restoreBackup(Map.of());
    advanceFirstDisk(200);
    runUntilIdle();

    assertThat(first.fatalError).isNull();
    assertThat(getRecordedMark()).isEqualTo(first.store.mark);
  }

  @Test
  void reportsDiskThatLostItsClusterStateAsEmpty() {
    metadata.restoreBackup(Map.of());
    FakeStore store = createStore(first.store.mark);
    store.hasLostState = true;

    assertThat(startProcess(store).startup.createNodeMetadata().status())
        .isEqualTo(NodeMetadata.Status.EMPTY);
  }

  @Test
  void refusesMachineOfAnotherZoneWithoutWriting() {
    ClusterState expectedState = metadata.getState();
    NodeProcess second = new NodeProcess(createStore(first.store.mark));
    second.zone = "b";

    second.start();
    runUntilIdle();

    assertThat(second.fatalError).hasMessageContaining("registered in zone a");
    assertThat(second.store.mark).isEqualTo(first.store.mark);
    assertThat(metadata.getState()).isEqualTo(expectedState);
  }

  @Test
  void marksDamagedDiskLost() {
    FakeStore store = createStore(first.store.mark);
    store.hasLostState = true;
    startProcess(store);
    assertThat(getMemberStates()).containsOnly(Member.State.LOST);
  }

  @Test
  void marksDiskLostIfOldProcessRecordsLaterMarkDuringStartup() {
    NodeProcess second = new NodeProcess(createStore(first.store.mark));
    first.client.failNextWrite(MemoryMetadata.WriteFault.DELAYED);
    advanceFirstDisk(200);
    time.runFor(Duration.ofMillis(500));
    first.loop.pause();

    second.start();
    time.runFor(Duration.ofMillis(6));
    metadata.applyDelayedWrites();
    runUntilIdle();
    assertThat(getMemberStates()).containsOnly(Member.State.LOST);
  }

  @Test
  void keepsMarkOfNewProcessWhileOldProcessRuns() {
    first.client.delayWatch();
    NodeProcess second = startProcess(createStore(first.store.mark));
    advanceFirstDisk(500);
    runUntilIdle();
    assertThat(getRecordedMark()).isEqualTo(second.store.mark);
    assertThat(first.fatalError).isInstanceOf(NodeSupersededException.class);
  }

  @Test
  void leavesOneOfTwoRacingProcessesWhoseResponsesAreLost() {
    List<NodeProcess> processes =
        List.of(
            new NodeProcess(createStore(first.store.mark)),
            new NodeProcess(createStore(first.store.mark)));
    for (NodeProcess process : processes) {
      process.client.failNextWrite(MemoryMetadata.WriteFault.APPLIED);
      process.start();
    }
    runUntilIdle();
    assertThat(processes)
        .filteredOn(process -> process.stateStore != null && process.fatalError == null)
        .hasSize(1);
  }

  @Test
  void writesNothingToDiskDuringMetadataOutage() {
    NodeProcess second = new NodeProcess(createStore(first.store.mark));
    second.client.setReachable(false);
    second.start();
    runUntilIdle();
    assertThat(second.stateStore).isNull();
    assertThat(second.store.mark).isEqualTo(first.store.mark);

    second.client.setReachable(true);
    runUntilIdle();
    assertThat(second.stateStore).isNotNull();
  }

  @Test
  void recordsMarkAndVacatesVotersAtShutdown() {
    advanceFirstDisk(300);
    first.startup.stop(first.loop::pause);
    runUntilIdle();
    assertThat(getRecordedMark().offset()).isEqualTo(300);
    assertThat(getMemberStates()).containsOnly(Member.State.RESTARTED);
  }

  @Test
  void refusesForeignUnregisteredOrNewerDisk() {
    ClusterState expectedState = metadata.getState();
    assertThat(startProcess(new FakeStore(new UUID(2, 2), "a1")).fatalError)
        .hasMessageContaining("belongs to cluster");
    assertThat(startProcess(new FakeStore(ClusterStates.CLUSTER_ID, "a9")).fatalError)
        .hasMessageContaining("not registered");
    NodeProcess newerDisk = startProcess(createStore(new DiskMark(1000, 0)));
    assertThat(newerDisk.stateStore).isNull();
    assertThat(newerDisk.store.mark).isEqualTo(new DiskMark(1000, 0));
    assertThat(newerDisk.startup.describeWait()).contains("metadata store is older");
    assertThat(metadata.getState()).isEqualTo(expectedState);
  }

  private NodeProcess startProcess(FakeStore store) {
    NodeProcess process = new NodeProcess(store);
    process.start();
    runUntilIdle();
    return process;
  }

  private void advanceFirstDisk(long offset) {
    first.store.mark = new DiskMark(first.store.mark.incarnation(), offset);
  }

  private DiskMark getRecordedMark() {
    return RecordedMark.decode(metadata.getValue(RecordedMark.getKey("a1"))).mark();
  }

  private List<Member.State> getMemberStates() {
    return metadata.getState().partitions().stream()
        .map(membership -> membership.members().getFirst().state())
        .toList();
  }

  private void runUntilIdle() {
    time.runFor(Duration.ofSeconds(2));
  }

  private static FakeStore createStore(DiskMark mark) {
    FakeStore store = new FakeStore(ClusterStates.CLUSTER_ID, "a1");
    store.mark = mark;
    return store;
  }
}
