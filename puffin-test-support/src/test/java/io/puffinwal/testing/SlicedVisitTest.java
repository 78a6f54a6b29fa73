package io.puffinwal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.runtime.SchedulingGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SlicedVisitTest {
  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final List<Integer> visitedElements = new ArrayList<>();
  private final List<Integer> visitCountsAtCompletion = new ArrayList<>();

  @Test
  void runsAQueuedTaskBetweenTheSlicesOfALongVisit() {
    List<Integer> elements = IntStream.range(0, 1024).boxed().toList();
    List<Integer> visitCountsAtTask = new ArrayList<>();

    startVisit(elements);
    loop.execute(() -> visitCountsAtTask.add(visitedElements.size()));
    loop.runFor(Duration.ZERO);

    assertThat(visitCountsAtTask.getFirst()).isBetween(1, 256);
    assertThat(visitedElements).isEqualTo(elements);
    assertThat(visitCountsAtCompletion).containsExactly(1024);
  }

  @Test
  void completesAnEmptyVisitInALaterTask() {
    startVisit(List.of());
    assertThat(visitCountsAtCompletion).isEmpty();

    loop.runFor(Duration.ZERO);

    assertThat(visitCountsAtCompletion).containsExactly(0);
  }

  private void startVisit(List<Integer> elements) {
    loop.visitInSlices(
        SchedulingGroup.MAINTENANCE,
        elements,
        visitedElements::add,
        () -> visitCountsAtCompletion.add(visitedElements.size()));
  }
}
