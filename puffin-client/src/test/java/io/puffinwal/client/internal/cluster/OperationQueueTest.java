package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperationQueueTest {
  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final AsyncSemaphore singlePermit = new AsyncSemaphore(loop, 2);
  private final OperationQueue queue = new OperationQueue(loop, singlePermit);
  private final Scope root = new Scope(failure -> {});
  private final Scope first = root.createChild();
  private final List<String> startedNames = new ArrayList<>();

  @BeforeEach
  void occupyPermit() {
    queue.submit(first, () -> {});
    submitShortOperation(queue, "second");
    loop.runFor(Duration.ofMinutes(1));
  }

  @Test
  void slowOperationKeepsItsPermit() {
    assertThat(startedNames).isEmpty();
  }

  @Test
  void blockedOperationReleasesItsPermit() {
    first.createChild().reportBlocked();
    loop.runFor(Duration.ofMillis(1));

    assertThat(startedNames).containsExactly("second");
  }

  @Test
  void queuesTakeTurnsOnceTheRootOfTheRunningOperationEnds() {
    submitShortOperation(queue, "third");
    submitShortOperation(new OperationQueue(loop, singlePermit), "other");

    root.end();
    loop.runFor(Duration.ofMillis(1));

    assertThat(startedNames).containsExactly("second", "other", "third");
  }

  private void submitShortOperation(OperationQueue target, String name) {
    Scope scope = new Scope(failure -> {});
    target.submit(
        scope,
        () -> {
          startedNames.add(name);
          scope.end();
        });
  }
}
