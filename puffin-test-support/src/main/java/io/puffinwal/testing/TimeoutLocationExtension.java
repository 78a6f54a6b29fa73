package io.puffinwal.testing;

import static java.util.stream.Collectors.joining;

import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Adds the source lines at which a test was blocked to the message of its timeout, because Maven's
 * failure summary omits the cause. JUnit loads it in every module that depends on this one.
 */
public final class TimeoutLocationExtension
    implements TestExecutionExceptionHandler, LifecycleMethodExecutionExceptionHandler {
  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw addLocation(failure);
  }

  @Override
  public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw addLocation(failure);
  }

  private static Throwable addLocation(Throwable failure) {
    if (!(failure instanceof TimeoutException)) {
      return failure;
    }
    // Depending on the thread mode, the blocked stack is in the cause or a suppressed exception.
    String location =
        Stream.concat(Stream.ofNullable(failure.getCause()), Stream.of(failure.getSuppressed()))
            .flatMap(throwable -> Stream.of(throwable.getStackTrace()))
            .filter(frame -> frame.getClassName().startsWith("io.puffinwal."))
            .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
            .collect(joining(" < "));
    return location.isEmpty()
        ? failure
        : new AssertionError("Blocked at " + location + ": " + failure.getMessage(), failure);
  }
}
