package io.puffinwal.client;

/** The record has never been readable and never will be. The cause is why the writer stopped. */
public final class AppendRejectedException extends PuffinException {
  private static final long serialVersionUID = 1;

  /** Creates the failure of an append whose writer stopped because of {@code cause}. */
  public AppendRejectedException(PuffinException cause) {
    super("Append rejected; the record is not in the log. " + cause.getMessage(), cause);
  }
}
