package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.metadata.BatchingClusterStateStore;
import io.puffinwal.server.metadata.MetadataRefusal;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.runtime.SimulatedMetadataService.Faults;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class BatchingClusterStateStoreTest extends MetadataFixture {
  private final SimulatedProcess loop = createProcess();
  private final List<Throwable> fatalErrors = new ArrayList<>();
  private final BatchingClusterStateStore store =
      BatchingClusterStateStore.start(
          loop,
          metadata.createClient(loop),
          "a0",
          getStoredState(),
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
    metadata.dropNotifications(loop);
    changeState(state -> state.withTombstoneGeneration(5));
    store.update(state -> state.withController("a0"), () -> completedCount++);
    runUntilIdle();
    assertThat(getState().tombstoneGeneration()).isEqualTo(5);
    assertThat(getState().controllerNodeId()).isEqualTo("a0");
  }

  @Test
  void appliesChangeThatStaleCacheShowsAsUnnecessary() {
    metadata.dropNotifications(loop);
    changeState(state -> state.withController("b0"));
    store.update(state -> state.withController(""), () -> completedCount++);
    runUntilIdle();
    assertThat(getState().controllerNodeId()).isEmpty();
  }

  @Test
  void discoversAppliedWriteAfterLostResponse() {
    metadata.interceptNextWrite(loop, Runnable::run);
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);
    runUntilIdle();
    assertThat(completedCount).isEqualTo(1);
    assertThat(getState().version()).isEqualTo(1);
  }

  @Test
  void invalidatesDelayedWriteOfWithdrawnChange() {
    List<Runnable> delayedWrites = new ArrayList<>();
    metadata.interceptNextWrite(loop, delayedWrites::add);
    Iterator<Long> tombstoneGenerations = List.of(9L, 0L, 0L).iterator();
    store.update(
        state -> state.withTombstoneGeneration(tombstoneGenerations.next()),
        () -> completedCount++);
    runUntilIdle();
    delayedWrites.getFirst().run();
    assertThat(completedCount).isEqualTo(1);
    assertThat(getState().tombstoneGeneration()).isZero();
  }

  @Test
  void completesUpdateAndRefreshAfterOutage() {
    metadata.addOutage(loop.getHost()::equals);
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);
    store.refresh(() -> completedCount++);
    runUntilIdle();
    assertThat(completedCount).isZero();

    metadata.heal();
    runUntilIdle();
    assertThat(completedCount).isEqualTo(2);
  }

  @Test
  void stopsWithoutWritingOnceSuperseded() {
    metadata.dropNotifications(loop);
    changeState(
        state ->
            state.withNode(
                new NodeInfo(
                    "a0", "a", "other:1", 7, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY)));
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);
    runUntilIdle();
    assertThat(fatalErrors).singleElement().isInstanceOf(NodeSupersededException.class);
    assertThat(completedCount).isZero();
    assertThat(getState().tombstoneGeneration()).isZero();
    assertThat(store.getState().version()).isZero();
  }

  @Test
  void publishesStateOnlyOnceItIsDurable() {
    isDiskStalled = true;
    store.update(state -> state.withController("a0"), () -> completedCount++);
    runUntilIdle();

    assertThat(getState().controllerNodeId()).isEqualTo("a0");
    assertThat(store.getState().version()).isZero();
    assertThat(completedCount).isZero();

    stalledDiskWrites.getFirst().run();

    assertThat(store.getState()).isEqualTo(getState());
    assertThat(completedCount).isEqualTo(1);
  }

  @Test
  void stopsOnForkThatHasOvertakenItsVersion() {
    var backup = metadata.copyValues();
    changeState(state -> state.withController("a0"));
    runUntilIdle();

    metadata.restoreValues(backup);
    changeState(state -> state.withController("b0"));
    changeState(state -> state.withController("c0"));
    runUntilIdle();

    assertThat(store.getState().controllerNodeId()).isEqualTo("a0");
    assertThat(fatalErrors).singleElement().asString().contains("rebuild-metadata");
  }

  @Test
  void keepsOtherHistoryWithEqualKeyVersionAfterPause() {
    var backup = metadata.copyValues();
    changeState(state -> state.withController("a0"));
    runUntilIdle();
    loop.pause();
    store.update(state -> state.withTombstoneGeneration(1), () -> completedCount++);

    metadata.restoreValues(backup);
    changeState(state -> state.withController("b0"));
    runUntilIdle();
    loop.resume();
    runUntilIdle();

    assertThat(getState().controllerNodeId()).isEqualTo("b0");
    assertThat(completedCount).isZero();
  }

  @Test
  void keepsRunningOnBackupWhoseForkARebuildHasSuperseded() {
    MetadataRefusal.flagRollback(
        loop.getRandom(),
        metadata.createClient(createProcess()),
        metadata.getValue(StoredClusterState.KEY),
        getStoredState(),
        1,
        true);
    loop.pause();
    runUntilIdle();
    var backup = metadata.copyValues();
    metadata.putState(
        StoredClusterState.createRebuilt(
            getState().withVersion(1000),
            List.of(getStoredState(), store.getLatest()),
            1,
            getStoredState().keyVersion()));
    loop.resume();
    runUntilIdle();

    metadata.restoreValues(backup);
    runUntilIdle();

    assertThat(store.findRefusal()).isPresent();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void repeatsReadOfForkThatARebuildMergedDuringTheRead() {
    var backup = metadata.copyValues();
    changeState(state -> state.withController("a0"));
    scheduler.runFor(Duration.ofMillis(100));
    metadata.dropNotifications(loop);
    metadata.restoreValues(backup);
    changeState(state -> state.withController("b0"));
    long sentBytes = metadata.getSentBytes();
    store.refresh(() -> completedCount++);
    runUntilResponseIsInFlight(() -> metadata.getSentBytes() > sentBytes);

    var rebuilt =
        StoredClusterState.createRebuilt(
            getState().withVersion(1000),
            List.of(getStoredState(), store.getLatest()),
            1,
            getStoredState().keyVersion());
    metadata.putState(rebuilt);
    store.handlePeerCopy("b0", rebuilt.encodeValue(), () -> {});
    runUntilIdle();

    assertThat(fatalErrors).isEmpty();
    assertThat(store.findRefusal()).isEmpty();
    assertThat(store.getState()).isEqualTo(rebuilt.state());
    assertThat(completedCount).isEqualTo(1);
  }

  @Test
  void stopsAsSupersededWhenHorizonEqualsIncarnationOfSuccessor() {
    loop.pause();
    long incarnation = getState().version() + 1;
    changeState(state -> state.withNode(state.getNode("a0").withIncarnation(incarnation)));
    for (long writerId = 1; getStoredState().lineage().horizonVersion() < incarnation; writerId++) {
      metadata.putState(getStoredState().createSuccessor(getState(), writerId));
    }

    loop.resume();
    runUntilIdle();

    assertThat(fatalErrors).singleElement().isInstanceOf(NodeSupersededException.class);
  }

  @Test
  void discardsOnlyTheChangeThatExceedsTheRequestLimit() {
    store.update(state -> state.withTombstoneGeneration(7), () -> completedCount++);
    store.update(
        state -> state.withNode(state.getNode("b0").withAddress("x".repeat(1 << 20))),
        () -> completedCount++);
    store.update(state -> state.withController("a0"), () -> completedCount++);
    runUntilIdle();

    assertThat(completedCount).isEqualTo(3);
    assertThat(getState().getNode("b0").address().length()).isLessThan(100);
    assertThat(getState().tombstoneGeneration()).isEqualTo(7);
    assertThat(getState().controllerNodeId()).isEqualTo("a0");
  }

  @Test
  void flagsEachRestoreOfOneBackupWithAnotherValue() {
    var backup = metadata.copyValues();
    changeState(state -> state.withController("a0"));
    runUntilIdle();
    metadata.restoreValues(backup);
    runUntilIdle();
    var firstValue = metadata.getValue(StoredClusterState.KEY);

    metadata.restoreValues(backup);
    runUntilIdle();

    assertThat(getStoredState().rollback()).isEqualTo(StoredClusterState.Rollback.OUTDATED);
    assertThat(metadata.getValue(StoredClusterState.KEY)).isNotEqualTo(firstValue);
  }

  @Test
  void resumesWhenLatestDataReturns() {
    changeState(state -> state.withController("a0"));
    var latestData = metadata.copyValues();
    runUntilIdle();

    metadata.restoreValues(Map.of());
    store.update(state -> state.withController("b0"), () -> completedCount++);
    runUntilIdle();
    assertThat(store.findRefusal()).contains(MetadataRefusal.ABSENT);
    assertThat(completedCount).isZero();

    metadata.restoreValues(latestData);
    runUntilIdle();
    assertThat(store.findRefusal()).isEmpty();
    assertThat(completedCount).isEqualTo(1);
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void ignoresAcknowledgementOfLostWriteAfterPromise() {
    metadata.dropNotifications(loop);
    runUntilIdle();
    store.update(state -> state.withController("a0"), () -> completedCount++);
    runUntilResponseIsInFlight(() -> getState().version() == 1);

    eraseStoreAndAssertStateStaysAsReported();
  }

  @Test
  void ignoresNotificationOfLostWriteAfterPromise() {
    changeState(state -> state.withController("a0"));
    runUntilIdle();
    changeState(state -> state.withController("b0"));

    eraseStoreAndAssertStateStaysAsReported();
  }

  @Test
  void ignoresReadOfLostWriteAfterPromise() {
    metadata.dropNotifications(loop);
    changeState(state -> state.withController("b0"));
    long sentBytes = metadata.getSentBytes();
    store.refresh(() -> completedCount++);
    runUntilResponseIsInFlight(() -> metadata.getSentBytes() > sentBytes);

    eraseStoreAndAssertStateStaysAsReported();
  }

  @Test
  void completesWriteThatOverlapsPromiseWithOneVersion() {
    store.update(state -> state.withController("a0"), () -> completedCount++);
    runUntilResponseIsInFlight(() -> getState().version() == 1);
    store.promiseRebuild(0);
    runUntilIdle();

    assertThat(completedCount).isEqualTo(1);
    assertThat(store.getState().version()).isEqualTo(1);
  }

  @Test
  void ignoresAcknowledgementOfLostWriteAfterRefusal() {
    Duration maxDelay = Duration.ofMinutes(1);
    metadata.dropNotifications(loop);
    store.update(state -> state.withController("a0"), () -> completedCount++);
    runUntilResponseIsInFlight(() -> metadata.getWriteAttemptCount(StoredClusterState.KEY) == 1);
    metadata.setFaults(new Faults(0, 1, maxDelay.toNanos()));
    runUntilResponseIsInFlight(() -> getState().version() == 1);
    metadata.setFaults(Faults.NONE);

    metadata.restoreValues(Map.of());
    store.requestVerification();
    scheduler.runFor(maxDelay);

    assertThat(store.getLatest().state().version()).isZero();
    assertThat(completedCount).isZero();
  }

  @Test
  void ignoresNotificationOfLostWriteAfterRefusal() {
    changeState(state -> state.withController("a0"));
    runUntilIdle();
    var backup = eraseStore();

    metadata.restoreValues(backup);
    changeState(state -> state.withController("b0"));
    eraseStore();

    assertThat(store.getLatest().state().controllerNodeId()).isEqualTo("a0");
  }

  @Test
  void discardsDeltaReceivedBeforePromise() {
    changeState(state -> state.withController("a0"));
    runUntilIdle();
    var backup = eraseStore();
    var latestValues = backup;
    for (String controllerId : List.of("b0", "c0")) {
      metadata.restoreValues(latestValues);
      changeState(state -> state.withController(controllerId));
      latestValues = eraseStore();
    }

    metadata.dropNotifications(loop);
    metadata.restoreValues(backup);
    store.promiseRebuild(0);
    runUntilIdle();

    assertThat(store.findRefusal()).isEmpty();
    assertThat(store.getLatest().state().controllerNodeId()).isEqualTo("a0");
  }

  @Test
  void dropsLostStateWhoseDecodingOutlastsPromise() {
    writeFirstSuccessor();
    var backup = metadata.copyValues();
    setControlTaskDuration(Duration.ofMillis(500));
    changeState(state -> state.withController("b0"));
    scheduler.runFor(Duration.ofMillis(100));
    metadata.dropNotifications(loop);
    metadata.restoreValues(backup);
    setControlTaskDuration(Duration.ofMillis(1));
    store.promiseRebuild(0);
    store.refresh(() -> completedCount++);
    scheduler.runFor(Duration.ofMillis(100));
    assertThat(completedCount).isOne();
    runUntilIdle();

    assertThat(store.getLatest().state().version()).isOne();
    assertThat(store.findRefusal()).isEmpty();
  }

  /** The notification arrives after the promise, and before the response that ends the promise. */
  @Test
  void dropsLostStateWhoseNotificationArrivesDuringPromise() {
    writeFirstSuccessor();
    var backup = metadata.copyValues();
    setControlTaskDuration(Duration.ofMillis(500));
    changeState(state -> state.withController("b0"));
    metadata.dropNotifications(loop);
    metadata.restoreValues(backup);
    store.promiseRebuild(0);
    scheduler.runFor(Duration.ofMillis(100));

    endPromiseAndAssertBaseRemains();
  }

  /** The second notification waits for the first one's control task, which outlasts the promise. */
  @Test
  void dropsLostStateWhoseNotificationIsQueuedDuringPromise() {
    writeFirstSuccessor();
    var backup = metadata.copyValues();
    setControlTaskDuration(Duration.ofMillis(500));
    changeState(state -> state.withController("b0"));
    scheduler.runFor(Duration.ofMillis(100));
    setControlTaskDuration(Duration.ofMillis(1));
    changeState(state -> state.withController("c0"));
    metadata.dropNotifications(loop);
    metadata.restoreValues(backup);
    store.promiseRebuild(0);
    scheduler.runFor(Duration.ofMillis(100));

    endPromiseAndAssertBaseRemains();
  }

  @Test
  void appliesLastDeltaThatArrivesDuringDecoding() {
    writeFirstSuccessor();
    setControlTaskDuration(Duration.ofMillis(200));
    for (String controllerId : List.of("a0", "b0", "c0")) {
      changeState(state -> state.withController(controllerId));
      scheduler.runFor(Duration.ofMillis(30));
    }
    scheduler.runFor(Duration.ofMillis(400));

    assertThat(store.getState()).isEqualTo(getState());
  }

  @Test
  void preparesChangeAgainIfStateChangesDuringItsControlTask() {
    List<Long> baseVersions = new ArrayList<>();
    setControlTaskDuration(Duration.ofMillis(200));
    store.updateOffLoop(
        () -> {
          baseVersions.add(store.getLatest().state().version());
          return state -> state.withTombstoneGeneration(7);
        },
        () -> completedCount++);
    scheduler.runFor(Duration.ofMillis(10));
    setControlTaskDuration(Duration.ofMillis(1));
    changeState(state -> state.withController("b0"));
    runUntilIdle();

    assertThat(baseVersions).containsExactly(0L, 1L);
    assertThat(getState().controllerNodeId()).isEqualTo("b0");
    assertThat(getState().tombstoneGeneration()).isEqualTo(7);
    assertThat(completedCount).isOne();
  }

  @Test
  void writesNothingIfClosedDuringControlTask() {
    setControlTaskDuration(Duration.ofMillis(200));
    store.update(state -> state.withController("a0"), () -> completedCount++);
    scheduler.runFor(Duration.ofMillis(10));
    store.close();
    runUntilIdle();

    assertThat(getState().version()).isZero();
  }

  @Test
  void keepsMembershipInstancesThroughReadsAndNewTombstoneGeneration() {
    var partitions = store.getState().partitions();
    metadata.dropNotifications(loop);
    changeState(state -> state.withTombstoneGeneration(1));
    runUntilIdle();

    assertThat(store.getState().tombstoneGeneration()).isOne();
    assertThat(store.getState().partitions()).isSameAs(partitions);
  }

  /** No delta applies to a cluster's first state. */
  private void writeFirstSuccessor() {
    changeState(state -> state.withTombstoneGeneration(1));
    // This ends between two periodic reads.
    scheduler.runFor(Duration.ofMillis(200));
  }

  private void endPromiseAndAssertBaseRemains() {
    setControlTaskDuration(Duration.ofMillis(1));
    store.refresh(() -> completedCount++);
    runUntilIdle();

    assertThat(store.getLatest().state().version()).isOne();
    assertThat(store.findRefusal()).isEmpty();
    assertThat(completedCount).isOne();
  }

  private void setControlTaskDuration(Duration duration) {
    loop.setControlTaskDuration(duration, duration);
  }

  /** Returns the erased values once the node refuses the empty store. */
  private Map<String, VersionedValue> eraseStore() {
    var values = metadata.copyValues();
    metadata.restoreValues(Map.of());
    runUntilIdle();
    assertThat(store.findRefusal()).contains(MetadataRefusal.ABSENT);
    return values;
  }

  private void eraseStoreAndAssertStateStaysAsReported() {
    long reportedVersion = store.getLatest().state().version();
    assertThat(getState().version()).isGreaterThan(reportedVersion);
    metadata.restoreValues(Map.of());
    store.promiseRebuild(0);
    runUntilIdle();

    assertThat(store.getLatest().state().version()).isEqualTo(reportedVersion);
    assertThat(completedCount).isZero();
  }

  /** Each step is shorter than the least latency, so the response has not arrived afterwards. */
  private void runUntilResponseIsInFlight(BooleanSupplier isSent) {
    while (!isSent.getAsBoolean()) {
      scheduler.runFor(Duration.ofNanos(50_000));
    }
  }

  private void writeState(byte[] value, Runnable onDurable) {
    if (isDiskStalled) {
      stalledDiskWrites.add(onDurable);
    } else {
      loop.execute(onDurable);
    }
  }
}
