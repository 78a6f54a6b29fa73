package io.puffinwal.storage.engine;

import io.netty.buffer.Unpooled;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.PageBuffer;
import io.puffinwal.storage.stream.StreamId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fills a buffer with a journal range. Several tasks read parts of it, and one at a time appends
 * them in order. The buffer ends before the first part that fails. Used only on the event loop.
 */
final class JournalLoader {
  private static final int PART_BYTES = 1 << 20;

  private final StoreContext context;
  private final PageBuffer buffer;
  private final Runnable onFilled;
  private final Map<Long, LoadedExtents> partsByOffset = new HashMap<>();
  private long endOffset;
  private long requestedOffset;
  private long appendedOffset;

  JournalLoader(StoreContext context, PageBuffer buffer, long endOffset, Runnable onFilled) {
    this.context = context;
    this.buffer = buffer;
    this.endOffset = endOffset;
    this.onFilled = onFilled;
    requestedOffset = buffer.getEndOffset();
    appendedOffset = requestedOffset;
  }

  /** Starts or continues the load. */
  void advanceLoad() {
    if (appendedOffset == endOffset) {
      onFilled.run();
      return;
    }
    long limitOffset = appendedOffset + (1L + Relocation.PARALLELISM) * PART_BYTES;
    while (requestedOffset < Math.min(endOffset, limitOffset)) {
      Extent part =
          Extent.ofChunk(0, 1, StreamId.JOURNAL, requestedOffset, getPartBytes(requestedOffset));
      requestedOffset = part.getEndOffset();
      context
          .tasks()
          .runTask(
              () -> context.reader().loadExtents(List.of(part)),
              loaded -> {
                partsByOffset.put(part.offset(), loaded);
                appendNextPart();
              });
    }
    appendNextPart();
  }

  private int getPartBytes(long offset) {
    return (int) Math.min(PART_BYTES, endOffset - offset);
  }

  /** Does nothing while that part is being read or appended. */
  private void appendNextPart() {
    LoadedExtents loaded = partsByOffset.remove(appendedOffset);
    if (loaded == null) {
      return;
    }
    if (!loaded.failures().isEmpty()) {
      endOffset = appendedOffset;
      advanceLoad();
      return;
    }
    int length = getPartBytes(appendedOffset);
    context
        .tasks()
        .runTask(
            () -> {
              buffer.appendBytes(Unpooled.wrappedBuffer(loaded.content()), 0, length);
              context.reader().releaseContent(loaded.content());
              return buffer.getEndOffset();
            },
            offset -> {
              appendedOffset = offset;
              advanceLoad();
            });
  }
}
