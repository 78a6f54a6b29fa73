package io.puffinwal.client;

/** The log was never created or has been deleted. */
public final class LogNotFoundException extends PuffinException {
  private static final long serialVersionUID = 1;

  /** Creates the failure for {@code logName}. */
  public LogNotFoundException(String logName) {
    super("Log does not exist: log=" + logName, null);
  }
}
