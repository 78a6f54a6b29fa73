package io.puffinwal.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.protocol.LogName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CommitQueueTest {
  private static final AppendCallback NO_CALLBACK = (sequence, failure) -> {};

  /** Each thread reads its end sequence before it queues its task, so tasks have any order. */
  @Test
  void completesWaitersByTheirOwnEndSequenceInAnyRegistrationOrder() {
    CommitQueue queue =
        new CommitQueue(new MemoryBudget(1 << 20), new Counters(), LogName.of("log"), 0, () -> {});
    PendingAppendList unsent = new PendingAppendList();
    unsent.addLast(new PendingAppend(2, 0, 0, 0, new byte[0], NO_CALLBACK));
    List<String> outcomes = new ArrayList<>();
    for (int endSequence : new int[] {3, 1, 2}) {
      queue.waitForCommit(
          endSequence,
          failure -> outcomes.add(endSequence + (failure == null ? " committed" : " failed")));
    }

    queue.commitRecord(0, NO_CALLBACK);
    queue.commitRecord(0, NO_CALLBACK);
    queue.notifyObservers();
    assertThat(outcomes).containsExactly("1 committed", "2 committed");

    queue.failAppends(unsent, 1, new ClosedException("closed"), 0);
    assertThat(outcomes).containsExactly("1 committed", "2 committed", "3 failed");
  }
}
