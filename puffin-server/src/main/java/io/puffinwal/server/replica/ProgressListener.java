package io.puffinwal.server.replica;

import io.puffinwal.protocol.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Learns that a replica's commit position may have advanced, or that it is deleted. */
public interface ProgressListener {
  /** {@code records} are committed ones that need no read, if a frame has just supplied them. */
  void handleProgress(Replica replica, @Nullable RecordBatch records);
}
