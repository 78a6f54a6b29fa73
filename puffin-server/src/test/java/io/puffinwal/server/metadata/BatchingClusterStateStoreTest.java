package io.puffinwal.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.fixture.MemoryMetadata;
import io.puffinwal.server.fixture.VirtualTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchingClusterStateStoreTest {
  private final VirtualTime time = new VirtualTime(1);
  private final VirtualTime.Loop loop = time.createLoop();
  private final MemoryMetadata metadata =
      new MemoryMetadata(time, ClusterStates.createInitial(3, 1, 4));
  private final MemoryMetadata.Client client = metadata.createClient(loop);
  private final List<Throwable> fatalErrors = new ArrayList<>();
  private final ClusterStateStore store =
      BatchingClusterStateStore.start(
          loop,
          client,
          "a1",
          StoredClusterState.createFirst(metadata.getState()),
          this::writeState,
          fatalErrors::add);
  private final List<Runnable> stalledDiskWrites = new ArrayList<>();
  private boolean isDiskStalled;
  private int completedCount;

  @Test
  void writesQueuedUpdatesAsOneVersion() {
    for (int index = 0; index < 10; index++) {
      store.update(
          state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 1),
          () -> completedCount++);
    }
    runUntilIdle();
    assertThat(completedCount).isEqualTo(10);
    assertThat(store.getState().tombstoneGeneration()).isEqualTo(10);
    assertThat(store.getState().version()).isEqualTo(1);
  }

  @Test
  void keepsConcurrentChangeAfterConflict() {
    client.delayWatch();
    metadata.changeState(state -> state.withTombstoneGeneration(5));
    store.update(state -> state.withController("a1"), () -> completedCount++);
    runUntilIdle();
    assertThat(metadata.getState().tombstoneGeneration()).isEqualTo(5);
    assertThat(metadata.getState().controllerNodeId()).isEqualTo("a1");
  }

  @Test
  void appliesChangeThatStaleCacheShowsAsUnnecessary() {
    client.delayWatch();
    metadata.changeState(state -> state.withController("b1"));
    store.update(state -> state.withController(""), () -> completedCount++);
    runUntilIdle();
    assertThat(metadata.getState().controllerNodeId()).isEmpty();
  }

  @Test
  void discoversAppliedWriteAfterLostResponse() {
    client.failNextWrite(MemoryMetadata.WriteFault.APPLIED);
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);
    runUntilIdle();
    assertThat(completedCount).isEqualTo(1);
    assertThat(metadata.getState().version()).isEqualTo(1);
  }

  @Test
  void invalidatesDelayedWriteOfWithdrawnChange() {
    client.failNextWrite(MemoryMetadata.WriteFault.DELAYED);
    Iterator<Long> tombstoneGenerations = List.of(9L, 0L, 0L).iterator();
    store.update(
        state -> state.withTombstoneGeneration(tombstoneGenerations.next()),
        () -> completedCount++);
    runUntilIdle();
    metadata.applyDelayedWrites();
    assertThat(completedCount).isEqualTo(1);
    assertThat(metadata.getState().tombstoneGeneration()).isZero();
  }

  @Test
  void completesUpdateAndRefreshAfterOutage() {
    client.setReachable(false);
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);
    store.refresh(() -> completedCount++);
    runUntilIdle();
    assertThat(completedCount).isZero();

    client.setReachable(true);
    runUntilIdle();
    assertThat(completedCount).isEqualTo(2);
  }

  @Test
  void stopsWithoutWritingOnceSuperseded() {
    client.delayWatch();
    metadata.changeState(
        state ->
            state.withNode(
                new NodeInfo(
                    "a1", "a", "other:1", 7, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY)));
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);
    runUntilIdle();
    assertThat(fatalErrors).singleElement().isInstanceOf(NodeSupersededException.class);
    assertThat(completedCount).isZero();
    assertThat(metadata.getState().tombstoneGeneration()).isZero();
    assertThat(store.getState().version()).isZero();
  }

  @Test
  void publishesStateOnlyOnceItIsDurable() {
    isDiskStalled = true;
    store.update(state -> state.withController("a1"), () -> completedCount++);
    runUntilIdle();

    assertThat(metadata.getState().controllerNodeId()).isEqualTo("a1");
    assertThat(store.getState().version()).isZero();
    assertThat(completedCount).isZero();

    stalledDiskWrites.getFirst().run();

    assertThat(store.getState()).isEqualTo(metadata.getState());
    assertThat(completedCount).isEqualTo(1);
  }

  @Test
  void stopsOnForkThatHasOvertakenItsVersion() {
    var backup = metadata.createBackup();
    metadata.changeState(state -> state.withController("a1"));
    runUntilIdle();

    metadata.restoreBackup(backup);
    metadata.changeState(state -> state.withController("b1"));
    metadata.changeState(state -> state.withController("c1"));
    runUntilIdle();

    assertThat(store.getState().controllerNodeId()).isEqualTo("a1");
    assertThat(fatalErrors).singleElement().asString().contains("rebuild-metadata");
  }

  @Test
  void keepsOtherHistoryWithEqualKeyVersionAfterPause() {
    var backup = metadata.createBackup();
    metadata.changeState(state -> state.withController("a1"));
    runUntilIdle();
    loop.pause();
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);

    metadata.restoreBackup(backup);
    metadata.changeState(state -> state.withController("b1"));
    runUntilIdle();
    loop.resume();
    runUntilIdle();

    assertThat(metadata.getState().controllerNodeId()).isEqualTo("b1");
    assertThat(completedCount).isZero();
  }

  @Test
  void resumesWhenLatestDataReturns() {
    metadata.changeState(state -> state.withController("a1"));
    var latestData = metadata.createBackup();
    runUntilIdle();

    metadata.restoreBackup(Map.of());
    store.update(state -> state.withController("b1"), () -> completedCount++);
    runUntilIdle();
    assertThat(store.findRefusal()).contains(MetadataRefusal.ABSENT);
    assertThat(completedCount).isZero();

    metadata.restoreBackup(latestData);
    runUntilIdle();
    assertThat(store.findRefusal()).isEmpty();
    assertThat(completedCount).isEqualTo(1);
    assertThat(fatalErrors).isEmpty();
  }

  private void writeState(byte[] value, Runnable onDurable) {
    if (isDiskStalled) {
      stalledDiskWrites.add(onDurable);
    } else {
      loop.execute(onDurable);
    }
  }

  private void runUntilIdle() {
    time.runFor(Duration.ofSeconds(2));
  }
}
