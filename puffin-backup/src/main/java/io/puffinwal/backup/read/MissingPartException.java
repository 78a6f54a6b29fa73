package io.puffinwal.backup.read;

import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.store.DamagedObjectException;

/** A merged run lacks one of its parts. */
public final class MissingPartException extends DamagedObjectException {
  private static final long serialVersionUID = 1;

  private final int shardIndex;
  private final transient RunId run;
  private final String key;

  MissingPartException(Manifest manifest, String key) {
    super(key, "is missing");
    shardIndex = manifest.shard().index();
    run = manifest.id();
    this.key = key;
  }

  int getShardIndex() {
    return shardIndex;
  }

  RunId getRun() {
    return run;
  }

  String getKey() {
    return key;
  }
}
