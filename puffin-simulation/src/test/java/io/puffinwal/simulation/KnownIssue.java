package io.puffinwal.simulation;

/**
 * Separates the assertion that an open bug fails from the assertions of a test's set-up. With
 * {@code @ExpectedToFail(withExceptions = KnownIssue.Reproduced.class)}, every other failure fails
 * the build.
 */
public final class KnownIssue {
  private KnownIssue() {}

  /** The failure of an assertion that was passed to {@link #assertFixed}. */
  public static final class Reproduced extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Reproduced(AssertionError cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** {@code assertion} must not advance the simulation, whose own checks would count as the bug. */
  public static void assertFixed(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError e) {
      throw new Reproduced(e);
    }
  }
}
