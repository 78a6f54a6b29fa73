package io.puffinwal.ownership.internal.io;

import io.puffinwal.client.LogWriter;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the callbacks and timers of one component on an executor, and drops them once the component
 * or its parent is closed. Thread-safe.
 */
public final class TaskScope implements Executor {
  private final GroupLoop loop;
  private final Executor executor;
  private final @Nullable TaskScope parent;
  private volatile boolean isClosed;

  /** Creates a scope whose tasks run on {@code executor}. {@code loop} provides the timers. */
  public TaskScope(GroupLoop loop, Executor executor) {
    this(loop, executor, null);
  }

  private TaskScope(GroupLoop loop, Executor executor, @Nullable TaskScope parent) {
    this.loop = loop;
    this.executor = executor;
    this.parent = parent;
  }

  /** Returns the exception that a dependent stage has wrapped in {@code failure}. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  public TaskScope createChild() {
    return new TaskScope(loop, executor, this);
  }

  public GroupLoop getLoop() {
    return loop;
  }

  public long getNanoTime() {
    return loop.getNanoTime();
  }

  public boolean isClosed() {
    return isClosed || (parent != null && parent.isClosed());
  }

  public void close() {
    isClosed = true;
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runUnlessClosed(task));
  }

  public GroupLoop.Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> execute(task));
  }

  /** Runs {@code task} after every {@code periodNanos}; after a pause it runs once. */
  public void schedulePeriodically(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          schedulePeriodically(periodNanos, task);
          task.run();
        });
  }

  /** Passes the value of {@code stage} to {@code onValue}, or its cause to {@code onFailure}. */
  public <T extends @Nullable Object> void handleResult(
      CompletionStage<T> stage, Consumer<T> onValue, Consumer<Throwable> onFailure) {
    stage.whenComplete(
        (value, failure) ->
            execute(
                () -> {
                  if (failure == null) {
                    onValue.accept(value);
                  } else {
                    onFailure.accept(unwrapFailure(failure));
                  }
                }));
  }

  /** Like {@link #handleResult}, but closes the writer if this scope is closed first. */
  public void handleOpen(
      CompletionStage<LogWriter> open, Consumer<LogWriter> onOpen, Consumer<Throwable> onFailure) {
    handleResult(open, writer -> {}, onFailure);
    open.thenAccept(
        writer ->
            executor.execute(
                () -> {
                  if (isClosed()) {
                    writer.close();
                  } else {
                    onOpen.accept(writer);
                  }
                }));
  }

  private void runUnlessClosed(Runnable task) {
    if (!isClosed()) {
      task.run();
    }
  }
}
