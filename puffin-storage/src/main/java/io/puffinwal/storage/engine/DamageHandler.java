package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;

/** Receives what reads learn about the condition of records. */
interface DamageHandler {
  /** Must discard the records [startIndex, endIndex) of {@code log}, which failed verification. */
  void handleDamage(IndexedLog log, long startIndex, long endIndex);

  /** Must mark {@code extent} as unreadable. Its records may be intact. */
  void handleUnreadable(IndexedLog log, Extent extent, Disk.ReadFailure failure);

  /** Reports that records of {@code log} are no longer marked as unreadable. */
  void handleReadable(IndexedLog log);
}
