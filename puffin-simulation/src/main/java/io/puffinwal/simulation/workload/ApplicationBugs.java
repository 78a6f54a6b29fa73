package io.puffinwal.simulation.workload;

import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when the callbacks and subscribers of one application process misbehave. */
public final class ApplicationBugs {
  /** A kind of misbehavior. While it is enabled, it occurs in a fraction of the calls. */
  public enum Bug {
    THROWING_CALLBACK,
    THROWING_SUBSCRIBER,
    REENTRANT_CALLBACK
  }

  private static final String MESSAGE = "Injected application failure";

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final List<Bug> enabledBugs = new ArrayList<>();

  ApplicationBugs(Scheduler scheduler, SimulatedProcess process) {
    this.scheduler = scheduler;
    this.process = process;
  }

  /** Enables {@code bug} until the returned task runs. */
  public Runnable enableBug(Bug bug) {
    enabledBugs.add(bug);
    return () -> enabledBugs.remove(bug);
  }

  /** Returns true if the current call has {@code bug}. */
  boolean drawOccurrence(Bug bug) {
    boolean occurs = enabledBugs.contains(bug) && process.getRandom().nextInt(3) == 0;
    if (occurs) {
      scheduler.writeTrace(process, "executes", bug);
    }
    return occurs;
  }

  /** Throws an unchecked exception, an error or, as Kotlin code may, a checked exception. */
  void throwFailure() {
    ApplicationBugs.<RuntimeException>throwUnchecked(
        switch (process.getRandom().nextInt(5)) {
          case 0 -> new IllegalStateException(MESSAGE);
          case 1 -> new AssertionError(MESSAGE);
          case 2 -> new StackOverflowError(MESSAGE);
          case 3 -> new OutOfMemoryError(MESSAGE);
          default -> new IOException(MESSAGE);
        });
  }

  /** Returns true if {@code failure} or one of its causes came from {@link #throwFailure}. */
  static boolean isInjected(@Nullable Throwable failure) {
    return failure != null
        && (MESSAGE.equals(failure.getMessage()) || isInjected(failure.getCause()));
  }

  @SuppressWarnings("unchecked") // The cast is erased, which hides a checked exception from javac.
  private static <T extends Throwable> void throwUnchecked(Throwable failure) throws T {
    throw (T) failure;
  }
}
