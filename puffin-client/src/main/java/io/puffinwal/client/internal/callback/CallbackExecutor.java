package io.puffinwal.client.internal.callback;

import io.puffinwal.client.internal.cluster.ApplicationCalls;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Submits tasks to the application's executor, and tracks them so that each runs exactly once even
 * if that executor rejects or drops it. Thread-safe.
 */
final class CallbackExecutor {
  private final Executor executor;
  private final Set<Submission> submissions = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasLoggedRejection = new AtomicBoolean();

  CallbackExecutor(Executor executor) {
    this.executor = executor;
  }

  /**
   * Returns false if the caller must run {@code task}: the executor has thrown, or has chosen the
   * calling thread, where a task that resubmits itself would overflow the stack. Never throws.
   */
  boolean trySubmit(Runnable task) {
    Submission submission = null;
    try {
      submission = new Submission(task);
      submissions.add(submission);
      executor.execute(submission);
      submission.submitter = null;
      if (!submission.isCallerRun) {
        return true;
      }
    } catch (Throwable thrown) {
      if (!hasLoggedRejection.getAndSet(true)) {
        ApplicationCalls.logThrowable(
            "Callback executor rejected a task; such tasks run on the submitting thread: executor={}",
            executor,
            thrown);
      }
    }
    return submission != null && !submission.tryWithdraw();
  }

  /**
   * Waits uninterruptibly for the submitted tasks. After {@code timeout}, runs those that have not
   * started on this thread.
   */
  void finishTasks(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean isInterrupted = false;
    while (!submissions.isEmpty()) {
      for (Submission submission : submissions) {
        try {
          if (!submission.finished.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              && submission.tryWithdraw()) {
            submission.task.run();
          }
        } catch (InterruptedException e) {
          isInterrupted = true;
        }
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private final class Submission implements Runnable {
    final Runnable task;
    final AtomicBoolean isClaimed = new AtomicBoolean();
    final CountDownLatch finished = new CountDownLatch(1);

    // These two fields affect only the submitting thread.
    @Nullable Thread submitter = Thread.currentThread();
    boolean isCallerRun;

    Submission(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (Thread.currentThread().equals(submitter)) {
        isCallerRun = true;
      } else if (!isClaimed.getAndSet(true)) {
        task.run();
        submissions.remove(this);
        finished.countDown();
      }
    }

    /** Stops tracking the task. Returns true if the executor has not started it and never will. */
    boolean tryWithdraw() {
      submissions.remove(this);
      return !isClaimed.getAndSet(true);
    }
  }
}
