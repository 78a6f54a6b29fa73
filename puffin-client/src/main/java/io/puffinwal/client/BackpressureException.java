package io.puffinwal.client;

/**
 * The record was not accepted and has no sequence; the writer remains usable. Always thrown
 * synchronously, so a later record cannot overtake a refused one unnoticed. Offer the record again
 * after {@link LogWriter#waitForCapacity}.
 */
public abstract class BackpressureException extends PuffinException {
  private static final long serialVersionUID = 1;

  BackpressureException(String message) {
    super(message, null);
  }
}
