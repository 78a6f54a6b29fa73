package io.puffinwal.bench.load.driver;

/** Backpressure: the client did not accept a record. Has no stack trace, because it is frequent. */
public final class AppendRefusedException extends Exception {
  private static final long serialVersionUID = 1;

  public AppendRefusedException(String reason) {
    super(reason, null, false, false);
  }
}
