package io.puffinwal.console;

/** An expected failure. The root command prints its message without a stack trace. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int exitCode;

  /** Creates a failure with {@link ExitCodes#FAILURE}. */
  public CommandException(String message) {
    this(ExitCodes.FAILURE, message);
  }

  public CommandException(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  public int getExitCode() {
    return exitCode;
  }
}
