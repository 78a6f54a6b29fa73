package io.puffinwal.ownership;

import io.puffinwal.client.RecordPosition;
import java.util.zip.CRC32C;

/** Recognizes a snapshot that a store returns, without keeping a second copy in memory. */
record SnapshotIdentity(RecordPosition position, long stateChecksum) {
  static SnapshotIdentity ofSnapshot(Snapshot snapshot) {
    CRC32C checksum = new CRC32C();
    checksum.update(snapshot.state());
    return new SnapshotIdentity(snapshot.getPosition(), checksum.getValue());
  }

  /** Two owners may serialize one state differently, and a store may drop the position. */
  boolean matchesSnapshot(Snapshot stored) {
    return stored.endSequence() == position.endSequence()
        && ((position.epoch() != 0 && position.equals(stored.getPosition()))
            || ofSnapshot(stored).stateChecksum == stateChecksum);
  }
}
