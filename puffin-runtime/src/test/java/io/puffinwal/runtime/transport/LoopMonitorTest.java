package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.transport.LoopStalls.Total;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoopMonitorTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private long cpuNanos;
  private int cpuReadCount;
  private final LoopMonitor monitor = new LoopMonitor(() -> nowNanos, this::readCpuNanos, null);

  @Test
  void attributesStallToActivityWithGreatestSum() {
    runActivity(MessageType.SEAL, 2 * MILLISECOND);
    runActivity(MessageType.PING, 3 * MILLISECOND);
    runActivity(MessageType.SEAL, 2 * MILLISECOND);
    monitor.endIteration();

    assertThat(getTotals())
        .containsOnly(
            entry("seal", new Total(1, 7 * MILLISECOND)), entry("off_cpu", new Total(0, 0)));
  }

  @Test
  void attributesNestedTaskToClassThatDeclaresIt() {
    Runnable task = () -> {};
    Object interruptedActivity = monitor.switchActivity(MessageType.SEAL);
    runActivity(task.getClass(), 6 * MILLISECOND);
    monitor.switchActivity(interruptedActivity);
    monitor.endIteration();

    assertThat(getTotals()).containsOnlyKeys("LoopMonitorTest", "off_cpu");
  }

  @Test
  void attributesPauseToOffCpuAfterManyShortIterations() {
    runShortIterations(1000);
    monitor.startIteration();
    nowNanos += 8 * MILLISECOND;
    runActivity(MessageType.SEAL, MILLISECOND);
    monitor.endIteration();

    assertThat(getTotals()).containsOnly(entry("off_cpu", new Total(1, 9 * MILLISECOND)));
  }

  @Test
  void ignoresIdleTimeAndRarelyReadsCpuTime() {
    runShortIterations(1000);

    assertThat(getTotals()).containsOnly(entry("off_cpu", new Total(0, 0)));
    assertThat(cpuReadCount).isEqualTo(40);
  }

  @Test
  void boundsNumberOfCauses() {
    for (int index = 0; index < 2 * LoopStalls.MAX_CAUSE_COUNT; index++) {
      runActivity("cause" + index, 5 * MILLISECOND);
      monitor.endIteration();
    }

    assertThat(getTotals()).hasSize(LoopStalls.MAX_CAUSE_COUNT + 1).containsKey("other");
    assertThat(getTotals().values().stream().mapToLong(Total::count).sum())
        .isEqualTo(2 * LoopStalls.MAX_CAUSE_COUNT);
  }

  private void runShortIterations(int iterationCount) {
    for (int index = 0; index < iterationCount; index++) {
      nowNanos += 100 * MILLISECOND;
      runActivity(MessageType.PING, 20_000);
      monitor.endIteration();
    }
  }

  private void runActivity(Object activity, long durationNanos) {
    Object interruptedActivity = monitor.switchActivity(activity);
    nowNanos += durationNanos;
    cpuNanos += durationNanos;
    monitor.switchActivity(interruptedActivity);
  }

  private long readCpuNanos() {
    cpuReadCount++;
    return cpuNanos;
  }

  private Map<String, Total> getTotals() {
    return monitor.getStalls().getTotalByCause();
  }
}
