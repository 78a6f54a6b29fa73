package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class OperationTableTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private String connectivityProblem = "";
  private final OperationTable table = new OperationTable(loop, TIMEOUT, () -> connectivityProblem);
  private final List<String> messages = new ArrayList<>();
  private final Scope operation =
      table.startOperation("getRange", "log", failure -> messages.add(failure.getMessage()));

  @Test
  void expiresByElapsedTimeWhenTicksAreLate() {
    loop.schedulePeriodically(Duration.ofSeconds(1), table::advanceTick);
    loop.runFor(TIMEOUT.minusMillis(1));
    assertThat(messages).isEmpty();

    loop.runFor(Duration.ofMillis(2));

    assertThat(messages)
        .singleElement()
        .asString()
        .contains("I/O thread was delayed for 9500 ms")
        .doesNotContain("zones");
  }

  @Test
  void namesTheWaitInAQueue() {
    OperationQueue queue = new OperationQueue(loop, new AsyncSemaphore(loop, 16));
    for (int count = 0; count < 8; count++) {
      queue.submit(new Scope(failure -> {}), () -> {});
    }
    queue.submit(operation.createChild(), () -> {});

    assertThat(waitForTimeoutMessage()).contains("queued for 10000 ms").doesNotContain("zones");
  }

  @Test
  void namesUnresponsiveNodes() {
    connectivityProblem = "unresponsiveNodes=[a1, b1]";

    assertThat(waitForTimeoutMessage()).contains("unresponsiveNodes=[a1, b1]");
  }

  @Test
  void expiresOnlyAfterOlderOperationsHaveStoppedSucceeding() {
    List<Scope> backlog = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      backlog.add(table.startOperation("openWriter", count, failure -> messages.add("open")));
    }
    loop.schedulePeriodically(NodeChannel.TICK, table::advanceTick);

    for (Scope open : backlog.subList(0, 4)) {
      loop.runFor(TIMEOUT.minusSeconds(1));
      open.end();
    }
    // Younger operations have not extended the timeout of the oldest.
    assertThat(messages).singleElement().asString().startsWith("getRange");

    loop.runFor(TIMEOUT.minusSeconds(1));
    assertThat(messages).hasSize(1);
    loop.runFor(Duration.ofSeconds(2));
    assertThat(messages).hasSize(2).endsWith("open");
  }

  private String waitForTimeoutMessage() {
    loop.schedulePeriodically(NodeChannel.TICK, table::advanceTick);
    loop.runUntil(() -> !messages.isEmpty());
    return messages.get(0);
  }
}
