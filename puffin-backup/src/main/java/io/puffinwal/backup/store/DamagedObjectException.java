package io.puffinwal.backup.store;

import java.io.IOException;

/** The store has answered, and an object is missing, altered or out of order. */
public class DamagedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  /** {@code problem} completes the sentence "The object ...". */
  public DamagedObjectException(String key, String problem) {
    super("The object %s: key=%s".formatted(problem, key));
  }
}
