package io.puffinwal.simulation.workload;

import io.puffinwal.simulation.runtime.Violation;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import org.jspecify.annotations.Nullable;

/** The result of an API call, which has already been checked when it becomes visible here. */
public final class Operation<T> {
  private final String description;
  private @Nullable T value;
  private @Nullable Throwable failure;
  private boolean isDone;

  Operation(String description) {
    this.description = description;
  }

  public boolean isDone() {
    return isDone;
  }

  public boolean isSuccessful() {
    return isDone && failure == null;
  }

  public @Nullable Throwable getFailure() {
    return failure;
  }

  /**
   * Returns the result.
   *
   * @throws Violation if the operation is pending or has failed
   */
  public T getValue() {
    if (value == null) {
      throw new Violation(Invariant.PROGRESS, toString(), failure);
    }
    return value;
  }

  void complete(T result) {
    value = result;
    isDone = true;
  }

  void fail(Throwable cause) {
    failure = cause;
    isDone = true;
  }

  @Override
  public String toString() {
    return description + ": " + (!isDone ? "pending" : failure != null ? failure : value);
  }
}
