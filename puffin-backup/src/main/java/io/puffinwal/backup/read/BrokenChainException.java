package io.puffinwal.backup.read;

import io.puffinwal.backup.store.DamagedObjectException;

/** A shard has lost an upload that it once had, so no restore can reach its later uploads. */
public final class BrokenChainException extends DamagedObjectException {
  private static final long serialVersionUID = 1;

  BrokenChainException(String key, String problem) {
    super(key, problem);
  }

  /** Returns the sentences with which an instance stops. */
  public String describeLoss() {
    return "The store has lost uploads, and no restore can pass them. " + getMessage() + ".";
  }
}
