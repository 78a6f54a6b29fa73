package io.puffinwal.console;

/** The process exit codes of every subcommand. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int USAGE = 2;

  /** The operation may or may not have taken effect. */
  public static final int OUTCOME_UNKNOWN = 3;

  /** The node was removed, or started again elsewhere. A restart would supersede that process. */
  public static final int SUPERSEDED = 4;

  private ExitCodes() {}
}
