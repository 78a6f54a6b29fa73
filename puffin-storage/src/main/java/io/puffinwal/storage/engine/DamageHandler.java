package io.puffinwal.storage.engine;

/** Receives the records that failed verification. */
@FunctionalInterface
interface DamageHandler {
  /** Must discard the records [startIndex, endIndex) of {@code log}. */
  void handleDamage(IndexedLog log, long startIndex, long endIndex);
}
