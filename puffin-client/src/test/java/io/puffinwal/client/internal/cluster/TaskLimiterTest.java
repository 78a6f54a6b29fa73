package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TaskLimiterTest {
  private static final int MAX_LIMIT = 16;

  /** Holds the one timer that a limiter uses, and can fire it late. */
  private static final class SingleTimerLoop implements EventLoop {
    long nowNanos;
    long dueNanos;
    Runnable timerTask;

    void fireTimer(long latenessNanos) {
      nowNanos = dueNanos + latenessNanos;
      timerTask.run();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      dueNanos = nowNanos + delayNanos;
      timerTask = task;
      return () -> {};
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private final SingleTimerLoop loop = new SingleTimerLoop();
  private final TaskLimiter limiter = new TaskLimiter(loop, MAX_LIMIT, 1);
  private final List<Scope> runningScopes = new ArrayList<>();

  @BeforeEach
  void submitTasks() {
    for (int count = 0; count < 100; count++) {
      Scope scope = new Scope(failure -> {});
      limiter.submit(scope, () -> runningScopes.add(scope));
    }
  }

  @Test
  void alternatesBetweenCallsAndStreams() {
    List<Scope> streamScopes = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      Scope scope = new Scope(failure -> {});
      limiter.submit(TaskLimiter.Source.STREAM, scope, () -> streamScopes.add(scope));
    }

    runningScopes.remove(0).end();
    runningScopes.remove(0).end();

    assertThat(streamScopes).hasSize(1);
    assertThat(runningScopes).hasSize(1);
  }

  @Test
  void raisesTheLimitWhileTimersAreOnTimeAndHalvesItWhenOneIsLate() {
    assertThat(runningScopes).hasSize(2);
    IntStream.range(0, 20).forEach(index -> loop.fireTimer(0));
    assertThat(runningScopes).hasSize(MAX_LIMIT);

    loop.fireTimer(5_000_000);
    for (int count = 0; count < MAX_LIMIT; count++) {
      runningScopes.remove(0).end();
    }

    assertThat(runningScopes).hasSize(MAX_LIMIT / 2);
  }

  @Test
  void startsFurtherTasksWhenTheRunningOnesHang() {
    limiter.handleTick();
    limiter.handleTick();

    assertThat(runningScopes).hasSize(4);
  }
}
