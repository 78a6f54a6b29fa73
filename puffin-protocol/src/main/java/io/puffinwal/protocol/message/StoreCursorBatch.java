package io.puffinwal.protocol.message;

import java.util.List;

/**
 * The {@link StoreCursors} of several partitions that one node serves. Each succeeds or fails by
 * itself. Answered by a {@link StoreCursorBatchResponse}, and sent from feature level 6 on.
 */
public record StoreCursorBatch(@Field(1) List<StoreCursors> requests) implements Message {
  /** Bounds both the requests and the sum of their cursors. */
  public static final int MAX_CURSOR_COUNT = 4 * StoreCursors.MAX_CURSOR_COUNT;
}
