package io.puffinwal.server.metadata;

import static io.puffinwal.server.metadata.RebuildPromise.MAX_VERSION;
import static io.puffinwal.server.metadata.RebuildPromise.MIN_VERSION_GAP;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.fixture.ClusterStates;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebuildPromiseTest {
  private static final long VERSION = 4 * MIN_VERSION_GAP;

  private final StoredClusterState base =
      StoredClusterState.createFirst(ClusterStates.createInitial(3, 1, 2));
  private final List<Runnable> pendingWrites = new ArrayList<>();
  private byte[] diskValue = base.encodeValue();
  private int responseCount;

  @Test
  void respondsOnlyOnceDurableAndSurvivesRestart() {
    openPromise().promiseVersion(VERSION, 0, () -> responseCount++);
    assertThat(responseCount).isZero();
    pendingWrites.forEach(Runnable::run);

    assertThat(responseCount).isEqualTo(1);
    assertThat(openPromise().getVersion()).isEqualTo(VERSION);
    assertThat(openPromise().getCopy()).isEqualTo(base.encodeValue());
  }

  @Test
  void diskWithoutCopyKeepsThePromiseUntilTheRebuiltStateReplacesIt() {
    diskValue = new byte[0];

    openPromise().promiseVersion(VERSION, 0, () -> responseCount++);

    assertThat(responseCount).isZero();
    RebuildPromise restarted = openPromise();
    assertThat(restarted.getVersion()).isEqualTo(VERSION);
    assertThat(restarted.getCopy()).isEmpty();
    assertThat(StoredClusterState.decodeCopy(diskValue)).isNull();
    restarted.writeState(encodeRebuilt(VERSION), () -> {});
    assertThat(diskValue).isEqualTo(encodeRebuilt(VERSION));
  }

  @Test
  void refusesVersionNearEarlierPromiseOrStateOrAboveMaximum() {
    RebuildPromise promise = openPromise();
    promise.promiseVersion(VERSION, 0, () -> {});

    promise.promiseVersion(VERSION + 1, 0, () -> {});
    promise.promiseVersion(2 * VERSION, 2 * VERSION, () -> {});
    promise.promiseVersion(MAX_VERSION + 1, 0, () -> {});

    assertThat(promise.getVersion()).isEqualTo(VERSION);
  }

  @Test
  void endsOnlyWithRebuildOfPromisedVersion() {
    RebuildPromise promise = openPromise();
    promise.promiseVersion(VERSION, 0, () -> {});

    promise.writeState(encodeRebuilt(VERSION - 1), () -> {});
    assertThat(openPromise().getVersion()).isEqualTo(VERSION);
    promise.writeState(encodeRebuilt(VERSION), () -> {});
    assertThat(diskValue).isEqualTo(encodeRebuilt(VERSION));
  }

  private byte[] encodeRebuilt(long version) {
    return StoredClusterState.createRebuilt(base.state().withVersion(version), List.of(base), 1, 0)
        .encodeValue();
  }

  private RebuildPromise openPromise() {
    return new RebuildPromise(
        diskValue,
        (value, onDurable) -> {
          diskValue = value;
          pendingWrites.add(onDurable);
        });
  }
}
