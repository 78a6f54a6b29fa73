package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles a whole range of records from reads that each return a prefix of it. */
public final class RangeCollector {
  /** Reads a prefix of a range. An empty batch means that the first record is unavailable. */
  public interface Source {
    void readRecords(long startIndex, long endIndex, Consumer<RecordBatch> callback);
  }

  /** The limit of a range's size, which exceeds any correct writer's uncommitted tail. */
  public static final int MAX_RANGE_BYTES = Limits.MAX_FRAME_BYTES / 4 * 3;

  private final Source source;
  private final long startIndex;
  private final long endIndex;
  private final Consumer<@Nullable RecordBatch> callback;
  private final ByteBuf data = Unpooled.buffer(0);
  private long nextIndex;

  private RangeCollector(
      Source source, long startIndex, long endIndex, Consumer<@Nullable RecordBatch> callback) {
    this.source = source;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    this.callback = callback;
    nextIndex = startIndex;
  }

  /** Yields all records of [startIndex, endIndex) in a batch that may be kept, or null. */
  public static void collectRange(
      Source source, long startIndex, long endIndex, Consumer<@Nullable RecordBatch> callback) {
    new RangeCollector(source, startIndex, endIndex, callback).readNext();
  }

  private void readNext() {
    if (nextIndex >= endIndex) {
      callback.accept(new RecordBatch(startIndex, (int) (nextIndex - startIndex), data));
      return;
    }
    source.readRecords(nextIndex, endIndex, this::handleRecords);
  }

  private void handleRecords(RecordBatch records) {
    if (records.count() == 0
        || records.firstIndex() != nextIndex
        || data.readableBytes() + records.getSizeBytes() > MAX_RANGE_BYTES) {
      callback.accept(null);
      return;
    }
    data.writeBytes(records.data(), records.data().readerIndex(), records.getSizeBytes());
    nextIndex = records.getEndIndex();
    readNext();
  }
}
