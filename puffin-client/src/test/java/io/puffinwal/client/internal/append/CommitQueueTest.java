package io.puffinwal.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.protocol.LogName;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class CommitQueueTest {
  private static final AppendCallback NO_CALLBACK = (sequence, failure) -> {};

  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final CommitQueue queue =
      new CommitQueue(
          loop, new MemoryBudget(1 << 20), new Counters(), LogName.of("log"), 0, () -> {});

  @Test
  void reportsTheSlowestRecentSampleOrTheCurrentWait() {
    queue.offerSample(0);
    loop.runFor(Duration.ofMillis(30));
    queue.offerSample(1);
    assertThat(getLatencyMillis(true)).isEqualTo(30);

    queue.commitAppend(1, 0, NO_CALLBACK);
    loop.runFor(Duration.ofMillis(5));
    assertThat(getLatencyMillis(true)).isEqualTo(30);
    // The second append is no sample, but has waited at least since the first one committed.
    loop.runFor(Duration.ofMillis(45));
    assertThat(getLatencyMillis(true)).isEqualTo(50);

    queue.commitAppend(1, 0, NO_CALLBACK);
    loop.runFor(Duration.ofSeconds(10));
    assertThat(getLatencyMillis(false)).isZero();
    queue.offerSample(2);
    loop.runFor(Duration.ofMillis(2));
    queue.commitAppend(1, 0, NO_CALLBACK);
    assertThat(getLatencyMillis(false)).isEqualTo(2);
  }

  private long getLatencyMillis(boolean hasPendingAppends) {
    return Duration.ofNanos(queue.getLatencyNanos(hasPendingAppends)).toMillis();
  }

  /** Each thread reads its end sequence before it queues its task, so tasks have any order. */
  @Test
  void completesWaitersByTheirOwnEndSequenceInAnyRegistrationOrder() {
    PendingAppendList unsent = new PendingAppendList();
    unsent.addLast(new PendingAppend(2, 1, 0, 0, 0, new byte[0], NO_CALLBACK, 0));
    List<String> outcomes = new ArrayList<>();
    for (int endSequence : new int[] {3, 1, 2}) {
      queue.waitForCommit(
          endSequence,
          failure -> outcomes.add(endSequence + (failure == null ? " committed" : " failed")));
    }

    queue.commitAppend(1, 0, NO_CALLBACK);
    queue.commitAppend(1, 0, NO_CALLBACK);
    queue.notifyObservers();
    assertThat(outcomes).containsExactly("1 committed", "2 committed");

    queue.failAppends(unsent, 1, new ClosedException("closed"), /* areAbsent= */ true);
    assertThat(outcomes).containsExactly("1 committed", "2 committed", "3 failed");
  }
}
