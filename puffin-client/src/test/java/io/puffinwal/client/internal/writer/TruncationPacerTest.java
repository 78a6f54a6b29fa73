package io.puffinwal.client.internal.writer;

import static io.puffinwal.client.internal.writer.TruncationPacer.IMMEDIATE_COUNT;
import static io.puffinwal.client.internal.writer.TruncationPacer.MAX_GROUP_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TruncationPacerTest {
  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final TruncationPacer pacer = new TruncationPacer(loop);
  private int startedCount;

  @Test
  void delaysOnlyFrequentTasksAndForOneWindow() {
    submitTasks(IMMEDIATE_COUNT + 2);
    assertThat(startedCount).isEqualTo(IMMEDIATE_COUNT);

    runWindow();
    submitTasks(1);
    assertThat(startedCount).isEqualTo(IMMEDIATE_COUNT + 2);

    runWindow();
    submitTasks(1);
    assertThat(startedCount).isEqualTo(IMMEDIATE_COUNT + 4);
  }

  @Test
  void startsFullGroupAtOnce() {
    submitTasks(IMMEDIATE_COUNT + MAX_GROUP_COUNT + 1);

    assertThat(startedCount).isEqualTo(IMMEDIATE_COUNT + MAX_GROUP_COUNT);
  }

  private void submitTasks(int count) {
    for (int index = 0; index < count; index++) {
      pacer.submit(() -> startedCount++);
    }
  }

  private void runWindow() {
    loop.runFor(Duration.ofNanos(TruncationPacer.WINDOW_NANOS));
  }
}
